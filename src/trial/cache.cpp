#include "trial/cache.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/codec.h"
#include "base/hash.h"
#include "engine/engine.h"
#include "platform/posix/posix_files.h"
#include "platform/posix/user_folder.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostKept = 256;

struct Entry {
  Bytes costs;
  Digest check = 0;  // of those bytes, and of the key
  MYELIN_FIELDS(costs, check)
};

std::string processor() {
  std::ifstream file("/proc/cpuinfo");
  std::string kind = instruction_set();
  for (std::string line; std::getline(file, line) && !line.empty();) {
    if (line.starts_with("model") || line.starts_with("cpu family") || line.starts_with("cache size"))
      kind += line;
  }
  return kind;
}

// Two builds of one version may differ in speed.
std::string program() {
  std::error_code ignored;
  return fmt::format("{} {} {}", MYELIN_VERSION, fs::file_size("/proc/self/exe", ignored),
                     fs::last_write_time("/proc/self/exe", ignored).time_since_epoch().count());
}

Digest key_of(const Model& model, const TrialMeans& means) {
  const auto but_the_seed = [](std::uint64_t /*seed*/, const std::vector<ModuleSpec>& modules,
                               const auto&... rest) {
    // One at a time, since their arrays may take hundreds of megabytes in all.
    Digest digest = 0;
    for (const ModuleSpec& module : modules) digest = hash(encode(module), digest);
    return encode(std::tie(digest, rest...));
  };
  return hash(std::apply(but_the_seed, model.fields()),
              hash(encode(means), hash(encode(program() + processor()))));
}

std::string name_of(Digest key) { return fmt::format("{:016x}", key); }

void forget_oldest(const fs::path& folder) {
  std::vector<std::pair<fs::file_time_type, fs::path>> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder))
    files.emplace_back(entry.last_write_time(), entry.path());
  std::ranges::sort(files, std::greater());
  for (std::size_t index = kMostKept; index < files.size(); ++index) fs::remove(files[index].second);
}

}  // namespace

fs::path user_cache_folder() {
  const fs::path cache = user_folder("XDG_CACHE_HOME", ".cache");
  return cache.empty() ? cache : cache / "costs";
}

CostCache::CostCache(fs::path folder, const Model& model, const TrialMeans& means)
    : folder_(std::move(folder)), key_(key_of(model, means)) {}

std::optional<Costs> CostCache::find() const {
  if (folder_.empty()) return std::nullopt;
  try {
    const auto entry = decode<Entry>(open_files(folder_)->read(name_of(key_)));
    MYELIN_WELL_FORMED(entry.check == hash(entry.costs, key_));
    return decode<Costs>(entry.costs);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

void CostCache::keep(const Costs& costs) const {
  if (folder_.empty()) return;
  Entry entry{encode(costs)};
  entry.check = hash(entry.costs, key_);
  try {
    fs::create_directories(folder_);
    // No sync: an entry that a crash has cut short fails its check.
    const Bytes bytes = encode(entry);
    std::ofstream(folder_ / name_of(key_), std::ios::binary)
        .write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
    forget_oldest(folder_);
  } catch (const fs::filesystem_error&) {
    return;
  }
}

}  // namespace myelin
