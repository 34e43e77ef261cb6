// The attributes of a population of nodes or edges. Each row has those of its group in the HDF5 file, and
// otherwise those of its type in the CSV file.
#pragma once

#include "sonata/config.h"
#include "sonata/hdf5_object.h"
#include "sonata/text_table.h"

namespace myelin::sonata {

class Attributes {
 public:
  // One attribute of every row. Its population must outlive it, and stay in place.
  class Column {
   public:
    Value operator[](std::size_t row) const;

   private:
    friend class Attributes;
    // With both, the numbers choose among the texts.
    struct Stored {
      std::vector<double> numbers;
      std::vector<std::string> texts;
    };
    const Attributes* rows_ = nullptr;
    std::vector<Stored> by_group_;
    std::vector<Value> by_type_;
  };

  // `kind` is "node" or "edge", and `files` the circuit's entry that names the population's files.
  Attributes(const Hdf5Object& population, const std::string& kind, const Setting& files);

  std::size_t size() const { return type_of_.size(); }
  // Of a dataset of the population that has one for each row.
  std::vector<std::uint32_t> ids(const std::string& name) const;
  Column column(const std::string& name) const;
  // The `dynamics_params`, by name. Reads the JSON files of the types of the `wanted` rows from `folder`.
  std::map<std::string, Column> parameters(const std::optional<Setting>& folder,
                                           const std::function<bool(std::size_t)>& wanted);

 private:
  struct Group {
    Hdf5Object object;
    std::size_t rows_used = 0;
  };
  void read_types(const std::string& id_name, const std::optional<Setting>& file);
  void read_groups(const std::string& kind);
  static Column::Stored stored(const Group& group, const std::string& name);

  Hdf5Object population_;
  std::vector<Record> types_;
  std::vector<Group> groups_;
  // By row. The first two are places in the lists above.
  std::vector<std::uint32_t> type_of_;
  std::vector<std::uint32_t> group_of_;
  std::vector<std::uint32_t> index_in_group_;
};

// The names of the populations in `root` that the circuit's entry uses.
std::vector<std::string> population_names(const Hdf5Object& root, const Setting& files);

}  // namespace myelin::sonata
