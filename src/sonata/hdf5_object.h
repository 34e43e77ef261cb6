// Checked reading of HDF5. Every failure is an InputError that names the file and the place in it.
// A file may come from anyone, so nothing in it leads to another file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace myelin::sonata {

// A file, a group, or a dataset of one dimension.
class Hdf5Object {
 public:
  static Hdf5Object open(const std::filesystem::path& file);

  [[noreturn]] void fail(std::string_view cause) const;
  std::string name() const { return place_.substr(place_.rfind('/') + 1); }
  bool is_group() const;
  std::optional<std::string> text_attribute(const char* name) const;

  // Of a file or a group.
  std::vector<std::string> names() const;
  std::optional<Hdf5Object> find(const std::string& path) const;
  Hdf5Object at(const std::string& path) const;

  // Of a dataset.
  std::size_t size() const;
  bool has_text() const;
  // These three give no more than its first `most` values.
  std::vector<std::string> texts(std::size_t most = SIZE_MAX) const;
  std::vector<double> numbers(std::size_t most = SIZE_MAX) const;
  std::vector<std::uint32_t> ids(std::size_t most = SIZE_MAX) const;

 private:
  struct File;
  // Takes over an identifier of any kind, and fails if that is an error.
  Hdf5Object(std::int64_t id, std::string place, std::shared_ptr<File> file);
  Hdf5Object held(std::int64_t id) const { return {id, place_, file_}; }
  // For each call that reads the file. `bytes` are those of the values that it is to give.
  template <class Call>
  auto guarded(const Call& call, std::size_t bytes = 0) const;
  Hdf5Object member(const std::string& name) const;
  Hdf5Object value_type() const;
  void count_against_file(std::size_t values) const;
  void read_first(std::size_t count, std::int64_t type, void* to) const;
  template <class Read>
  std::vector<std::string> read_texts(const Hdf5Object& type, std::size_t count, const Read& read) const;

  std::shared_ptr<const std::int64_t> id_;
  std::string place_;
  std::shared_ptr<File> file_;
};

}  // namespace myelin::sonata
