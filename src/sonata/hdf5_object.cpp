#include "sonata/hdf5_object.h"

#include <fmt/format.h>
#include <hdf5.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <fstream>
#include <map>

#include "base/errors.h"
#include "base/printable.h"
#include "model/limits.h"
#include "model/wording.h"
#include "sonata/call_guard.h"

namespace myelin::sonata {
namespace {

constexpr const char* kUnreadable =
    "cannot be read: it is damaged, or compressed with a filter that HDF5 lacks";
constexpr std::size_t kMostTextBytes = 4'000'000'000;
// No file of a network is compressed further than gzip can: to a byte for 1,032 values.
constexpr std::size_t kMostValuesPerByte = 1032;
constexpr std::size_t kWidestNumber = 16;

std::string refusal(const std::string& place, std::string_view cause) {
  return fmt::format("{} {}", printable(place), cause);
}

herr_t refuse_link(const char* /*file*/, const char* /*group*/, const char* /*other_file*/,
                   const char* /*object*/, unsigned* /*flags*/, hid_t /*access*/, void* met) {
  *static_cast<bool*>(met) = true;
  return -1;
}

}  // namespace

struct Hdf5Object::File {
  std::size_t bytes = 0;
  std::size_t values_read = 0;
  std::map<std::string, std::size_t> values_by_place;
};

Hdf5Object::Hdf5Object(hid_t id, std::string place, std::shared_ptr<File> file)
    : place_(std::move(place)), file_(std::move(file)) {
  if (id < 0) fail(kUnreadable);
  id_ = {new hid_t(id), [](const hid_t* open) { H5Idec_ref(*std::unique_ptr<const hid_t>(open)); }};
}

template <class Call>
auto Hdf5Object::guarded(const Call& call, std::size_t bytes) const {
  // HDF5 unpacks a chunk into a buffer that it doubles, and converts from there.
  const CallGuard guard(refusal(place_, kUnreadable), 8 * bytes + 4 * file_->bytes);
  return call();
}

Hdf5Object Hdf5Object::open(const std::filesystem::path& file) {
  H5dont_atexit();  // its clean-up trips over what a damaged file has left half open
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  const hid_t id = [&] {
    const CallGuard guard(refusal(file.string() + ":", kUnreadable), 0);
    return H5Fopen(file.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT);
  }();
  if (id >= 0) return {id, file.string() + ":", std::make_shared<File>(File{.bytes = file_size(file)})};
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
    read(static_cast<void*>(starts.data()));
    for (char* start : starts) {
      texts.emplace_back(start == nullptr ? "" : start);
      H5free_memory(start);
    }
    return texts;
  }
  const std::size_t width = H5Tget_size(*type.id_);
  if (width == 0) fail(kUnreadable);
  std::string all(width * count, '\0');
  read(all.data());
  for (std::size_t start = 0; start < all.size(); start += width)
    texts.emplace_back(all, start, strnlen(&all[start], width));
  return texts;
}

std::optional<std::string> Hdf5Object::text_attribute(const char* name) const {
  const htri_t exists = guarded([&] { return H5Aexists(*id_, name); });
  if (exists < 0) fail(kUnreadable);
  if (exists == 0) return std::nullopt;
  const Hdf5Object attribute = held(guarded([&] { return H5Aopen(*id_, name, H5P_DEFAULT); }));
  if (H5Sget_simple_extent_npoints(*held(H5Aget_space(*attribute.id_)).id_) != 1)
    fail(fmt::format("must have one text as its {}", name));
  const Hdf5Object type = held(H5Aget_type(*attribute.id_));
  if (H5Tget_size(*type.id_) > file_->bytes) fail(kUnreadable);
  const auto read = [&](void* to) {
    if (guarded([&] { return H5Aread(*attribute.id_, *type.id_, to); }) < 0) fail(kUnreadable);
  };
  return read_texts(type, 1, read).front();
}

std::vector<std::string> Hdf5Object::names() const {
  if (!is_group()) fail("must be a group");
  std::vector<std::string> names;
  const auto add = [](hid_t, const char* name, const H5L_info_t*, void* list) {
    static_cast<std::vector<std::string>*>(list)->emplace_back(name);
    return 0;
  };
  if (guarded([&] { return H5Literate(*id_, H5_INDEX_NAME, H5_ITER_INC, nullptr, add, &names); }) < 0)
    fail(kUnreadable);
  return names;
}

Hdf5Object Hdf5Object::member(const std::string& name) const {
  constexpr std::string_view kAdvice = "which a network from somebody else could misuse: copy its values in";
  const std::string place = place_ + "/" + name;
  // A soft link may lead through an external one, so the link's own kind does not tell.
  const Hdf5Object access = held(H5Pcreate(H5P_LINK_ACCESS));
  bool leads_outside = false;
  MYELIN_CHECK(H5Pset_elink_cb(*access.id_, refuse_link, &leads_outside) >= 0);
  const hid_t id = guarded([&] { return H5Oopen(*id_, name.c_str(), *access.id_); });
  if (leads_outside) throw InputError(refusal(place, fmt::format("is a link to another file, {}", kAdvice)));
  Hdf5Object found(id, place, file_);
  if (H5Iget_type(id) != H5I_DATASET) return found;
  const Hdf5Object storage = found.held(found.guarded([&] { return H5Dget_create_plist(id); }));
  if (H5Pget_layout(*storage.id_) == H5D_VIRTUAL || H5Pget_external_count(*storage.id_) != 0)
    found.fail(fmt::format("is virtual or stored in another file, {}", kAdvice));
  return found;
}

std::optional<Hdf5Object> Hdf5Object::find(const std::string& path) const {
  // HDF5 gives the same error for a missing group on the way as for damage, so each is looked up by itself.
  const std::string name = path.substr(0, path.find('/'));
  if (name.empty() || H5Iget_type(*id_) == H5I_DATASET) return std::nullopt;
  const htri_t exists = guarded([&] { return H5Lexists(*id_, name.c_str(), H5P_DEFAULT); });
  if (exists < 0) fail(kUnreadable);
  if (exists == 0) return std::nullopt;
  return name == path ? member(name) : member(name).find(path.substr(name.size() + 1));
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

Hdf5Object Hdf5Object::value_type() const {
  return held(guarded([&] { return H5Dget_type(*id_); }));
}

// A dataset that was never written takes no room in its file, however many values it claims.
void Hdf5Object::count_against_file(std::size_t values) const {
  std::size_t& counted = file_->values_by_place[place_];
  if (values <= counted) return;
  file_->values_read += values - counted;
  counted = values;
  if (file_->values_read > kMostValuesPerByte * file_->bytes)
    fail(fmt::format("claims more values than a file of {} bytes can hold", file_->bytes));
}

void Hdf5Object::read_first(std::size_t count, hid_t type, void* to) const {
  const hsize_t start = 0;
  const hsize_t length = count;
  const Hdf5Object in_file = held(H5Dget_space(*id_));
  const Hdf5Object in_memory = held(H5Screate_simple(1, &length, nullptr));
  const auto read = [&] { return H5Dread(*id_, type, *in_memory.id_, *in_file.id_, H5P_DEFAULT, to); };
  if (H5Sselect_hyperslab(*in_file.id_, H5S_SELECT_SET, &start, nullptr, &length, nullptr) < 0 ||
      guarded(read, count * H5Tget_size(type)) < 0)
    fail(kUnreadable);
}

bool Hdf5Object::has_text() const { return size() > 0 && H5Tget_class(*value_type().id_) == H5T_STRING; }

std::vector<std::string> Hdf5Object::texts(std::size_t most) const {
  const std::size_t count = std::min(size(), most);
  if (count == 0) return {};
  const Hdf5Object type = value_type();
  const std::size_t width = H5Tget_size(*type.id_);
  if (width * size() > kMostTextBytes)
    fail(fmt::format("has {} bytes of text, and the limit is {}", width * size(), kMostTextBytes));
  count_against_file(count * std::max<std::size_t>(width / sizeof(double), 1));
  return read_texts(type, count, [&](void* to) { read_first(count, *type.id_, to); });
}

std::vector<double> Hdf5Object::numbers(std::size_t most) const {
  if (has_text()) fail("must have numbers, not text");
  const std::size_t count = std::min(size(), most);
  if (count == 0) return {};
  const Hdf5Object type = value_type();
  const std::size_t width = H5Tget_size(*type.id_);
  const std::size_t bits = H5Tget_precision(*type.id_);
  if (width > kWidestNumber || bits == 0 || H5Tget_offset(*type.id_) + bits > 8 * width) fail(kUnreadable);
  count_against_file(count);
  std::vector<double> numbers(count);
  read_first(count, H5T_NATIVE_DOUBLE, numbers.data());
  return numbers;
}

std::vector<std::uint32_t> Hdf5Object::ids(std::size_t most) const {
  const std::vector<double> given = numbers(most);
  std::vector<std::uint32_t> ids;
  ids.reserve(given.size());
  // HDF5's own conversion would turn -1 into 0 without a word.
  for (const double id : given) {
    if (id != std::floor(id) || id < 0 || id > UINT32_MAX)
      fail(fmt::format("must have whole numbers from 0 to {}, not {}", UINT32_MAX, id));
    ids.push_back(static_cast<std::uint32_t>(id));
  }
  return ids;
}

}  // namespace myelin::sonata
