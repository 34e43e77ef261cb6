// Checked reading of HDF5. Every failure is an InputError that names the file and the place in it.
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
  std::vector<std::string> texts() const;
  std::vector<double> numbers() const;
  std::vector<std::uint32_t> ids() const;

 private:
  // Takes over an identifier of any kind, and fails if that is an error.
  Hdf5Object(std::int64_t id, std::string place);
  Hdf5Object held(std::int64_t id) const { return {id, place_}; }
  template <class Read>
  std::vector<std::string> read_texts(const Hdf5Object& type, std::size_t count, const Read& read) const;

  std::shared_ptr<const std::int64_t> id_;
  std::string place_;
};

}  // namespace myelin::sonata
