#include "sonata/hdf5_object.h"

#include <fmt/format.h>
#include <hdf5.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <csignal>
#include <cstring>
#include <fstream>
#include <tuple>

#include "base/errors.h"
#include "model/limits.h"
#include "model/wording.h"

namespace myelin::sonata {
namespace {

constexpr const char* kUnreadable =
    "cannot be read: it is damaged, or compressed with a filter that HDF5 lacks";
constexpr std::size_t kMostTextBytes = 4'000'000'000;

// A name in the file must not steer the terminal.
std::string refusal(const std::string& place, std::string_view cause) {
  const bool is_plain =
      std::ranges::none_of(place, [](unsigned char letter) { return std::iscntrl(letter) != 0; });
  return is_plain ? fmt::format("{} {}", place, cause) : fmt::format("{:?} {}", place, cause);
}

// HDF5 trusts a file's headers and its heap of texts, and may crash if they are damaged. While this exists, a
// crash ends the program as bad input does. Nothing has been written by then.
class CrashAsRefusal {
 public:
  explicit CrashAsRefusal(const std::string& refusal) : before_(std::signal(SIGSEGV, refuse)) {
    message_ = fmt::format("myelin: {}\n", refusal);
  }
  CrashAsRefusal(const CrashAsRefusal&) = delete;
  ~CrashAsRefusal() { std::signal(SIGSEGV, before_); }

 private:
  static void refuse(int /*signal*/) {
    std::ignore = ::write(STDERR_FILENO, message_.data(), message_.size());
    ::_exit(2);
  }

  static inline std::string message_;
  sighandler_t before_;
};

}  // namespace

Hdf5Object::Hdf5Object(hid_t id, std::string place) : place_(std::move(place)) {
  if (id < 0) fail(kUnreadable);
  id_ = {new hid_t(id), [](const hid_t* open) { H5Idec_ref(*std::unique_ptr<const hid_t>(open)); }};
}

Hdf5Object Hdf5Object::open(const std::filesystem::path& file) {
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  const hid_t id = H5Fopen(file.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT);
  if (id >= 0) return {id, file.string() + ":"};
  const std::string cause = std::ifstream(file) ? "it is no whole HDF5 file, or a program is writing it"
                                                : std::generic_category().message(errno);
  throw InputError(fmt::format("{}: cannot be read: {}", file.string(), cause));
}

void Hdf5Object::fail(std::string_view cause) const { throw InputError(refusal(place_, cause)); }

bool Hdf5Object::is_group() const { return H5Iget_type(*id_) == H5I_GROUP; }

template <class Read>
std::vector<std::string> Hdf5Object::read_texts(const Hdf5Object& type, std::size_t count,
                                                const Read& read) const {
  if (H5Tget_class(*type.id_) != H5T_STRING) fail("has something else where text belongs");
  std::vector<std::string> texts;
  if (H5Tis_variable_str(*type.id_) > 0) {
    std::vector<char*> starts(count);
    const CrashAsRefusal guard(refusal(place_, kUnreadable));
    if (read(static_cast<void*>(starts.data())) < 0) fail(kUnreadable);
    for (char* start : starts) {
      texts.emplace_back(start == nullptr ? "" : start);
      H5free_memory(start);
    }
    return texts;
  }
  const std::size_t width = H5Tget_size(*type.id_);
  if (width == 0) fail(kUnreadable);
  if (width * count > kMostTextBytes)
    fail(fmt::format("has {} bytes of text, and the limit is {}", width * count, kMostTextBytes));
  std::string all(width * count, '\0');
  if (read(all.data()) < 0) fail(kUnreadable);
  for (std::size_t start = 0; start < all.size(); start += width)
    texts.emplace_back(all, start, strnlen(&all[start], width));
  return texts;
}

std::optional<std::string> Hdf5Object::text_attribute(const char* name) const {
  const CrashAsRefusal guard(refusal(place_, kUnreadable));
  if (H5Aexists(*id_, name) <= 0) return std::nullopt;
  const Hdf5Object attribute = held(H5Aopen(*id_, name, H5P_DEFAULT));
  if (H5Sget_simple_extent_npoints(*held(H5Aget_space(*attribute.id_)).id_) != 1)
    fail(fmt::format("must have one text as its {}", name));
  const Hdf5Object type = held(H5Aget_type(*attribute.id_));
  return read_texts(type, 1, [&](void* to) { return H5Aread(*attribute.id_, *type.id_, to); }).front();
}

std::vector<std::string> Hdf5Object::names() const {
  if (!is_group()) fail("must be a group");
  std::vector<std::string> names;
  const auto add = [](hid_t, const char* name, const H5L_info_t*, void* list) {
    static_cast<std::vector<std::string>*>(list)->emplace_back(name);
    return 0;
  };
  if (H5Literate(*id_, H5_INDEX_NAME, H5_ITER_INC, nullptr, add, &names) < 0) fail(kUnreadable);
  return names;
}

std::optional<Hdf5Object> Hdf5Object::find(const std::string& path) const {
  // HDF5 gives the same error for a missing group on the way as for damage, so each is looked up by itself.
  const std::string name = path.substr(0, path.find('/'));
  if (name.empty() || H5Iget_type(*id_) == H5I_DATASET) return std::nullopt;
  const CrashAsRefusal guard(refusal(place_, kUnreadable));
  const htri_t exists = H5Lexists(*id_, name.c_str(), H5P_DEFAULT);
  if (exists < 0) fail(kUnreadable);
  if (exists == 0) return std::nullopt;
  const Hdf5Object member(H5Oopen(*id_, name.c_str(), H5P_DEFAULT), place_ + "/" + name);
  return name == path ? member : member.find(path.substr(name.size() + 1));
}

Hdf5Object Hdf5Object::at(const std::string& path) const {
  const std::optional<Hdf5Object> member = find(path);
  if (!member) fail("has no " + in_quotes(path));
  return *member;
}

std::size_t Hdf5Object::size() const {
  if (H5Iget_type(*id_) != H5I_DATASET) fail("must be a dataset");
  const Hdf5Object space = held(H5Dget_space(*id_));
  if (H5Sget_simple_extent_ndims(*space.id_) != 1) fail("must have one dimension");
  const std::size_t size = H5Sget_simple_extent_npoints(*space.id_);
  if (size > limits::kListedSynapses)
    fail(fmt::format("has {} values, and the limit is {}", size, limits::kListedSynapses));
  return size;
}

bool Hdf5Object::has_text() const {
  return size() > 0 && H5Tget_class(*held(H5Dget_type(*id_)).id_) == H5T_STRING;
}

std::vector<std::string> Hdf5Object::texts() const {
  if (size() == 0) return {};
  const Hdf5Object type = held(H5Dget_type(*id_));
  return read_texts(type, size(),
                    [&](void* to) { return H5Dread(*id_, *type.id_, H5S_ALL, H5S_ALL, H5P_DEFAULT, to); });
}

std::vector<double> Hdf5Object::numbers() const {
  if (has_text()) fail("must have numbers, not text");
  std::vector<double> numbers(size());
  if (!numbers.empty() && H5Dread(*id_, H5T_NATIVE_DOUBLE, H5S_ALL, H5S_ALL, H5P_DEFAULT, numbers.data()) < 0)
    fail(kUnreadable);
  return numbers;
}

std::vector<std::uint32_t> Hdf5Object::ids() const {
  std::vector<std::uint32_t> ids;
  ids.reserve(size());
  // HDF5's own conversion would turn -1 into 0 without a word.
  for (const double id : numbers()) {
    if (id != std::floor(id) || id < 0 || id > UINT32_MAX)
      fail(fmt::format("must have whole numbers from 0 to {}, not {}", UINT32_MAX, id));
    ids.push_back(static_cast<std::uint32_t>(id));
  }
  return ids;
}

}  // namespace myelin::sonata
