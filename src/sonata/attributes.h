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
    // Whether the value is the row's own, and not its type's.
    bool is_own(std::size_t row) const;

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
  // The names of the attributes that nothing has asked for, in quotes.
  std::set<std::string> unused() const;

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
  mutable std::set<std::string> asked_for_;
  // By row. The first two are places in the lists above.
  std::vector<std::uint32_t> type_of_;
  std::vector<std::uint32_t> group_of_;
  std::vector<std::uint32_t> index_in_group_;
};

// What the circuit's entry `files` says under that key for one of its populations alone.
std::optional<Setting> own_setting(const Setting& files, const std::string& population,
                                   const std::string& key);
// The population's own folder of that key, or else that among the circuit's components.
std::optional<Setting> models_folder(const Config& config, const Setting& files,
                                     const std::string& population, const std::string& key);

}  // namespace myelin::sonata
