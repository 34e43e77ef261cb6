// NumPy's .npy files of real numbers, of any width and byte order.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

namespace myelin {

// Its InputErrors complete a sentence that begins with the file's name.
class NpyFile {
 public:
  struct Header {
    std::string type;  // such as "<f8"
    bool by_columns = false;
    std::vector<std::size_t> shape;
  };

  explicit NpyFile(std::filesystem::path path);

  const Header& header() const { return header_; }
  std::size_t size() const { return size_; }
  // `first` counts numbers in the order in which they are stored.
  void read(std::size_t first, std::span<double> numbers) const;

 private:
  std::filesystem::path path_;
  Header header_;
  std::size_t size_ = 1;
  std::size_t data_offset_ = 0;
};

// What precedes a flat array of doubles. Its length does not depend on their number.
std::string npy_header(std::size_t doubles);

}  // namespace myelin
