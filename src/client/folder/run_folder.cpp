#include "client/folder/run_folder.h"
#include "client/folder/archive_files.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/errors.h"
#include "base/text.h"
#include "client/cluster/key_file.h"
#include "client/cluster/present_cluster.h"
#include "client/folder/folder_json.h"
#include "client/folder/node_data.h"
#include "client/reports/figures.h"
#include "platform/posix/posix_files.h"
#include "platform/record_file.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;

std::string name_of(RunId id) { return fmt::format("{:016x}", id); }

// JSON has only UTF-8, so a path that is not is kept as its bytes.
Json exact(const std::string& text) {
  return Json::parse(json_text(text)) == text ? Json(text) : Json(Bytes(text.begin(), text.end()));
}

std::string text_in(const Json& json) {
  if (!json.is_array()) return json;
  const Bytes bytes = json;
  return {bytes.begin(), bytes.end()};
}

void write_setups(const fs::path& folder, const Setup& setup) {
  const Bytes file = setup_file(setup);
  for (const char* name : {run_file::kSpareSetup, run_file::kSetup}) open_files(folder)->replace(name, file);
}

// Throws RunError, which names the file.
Setup read_setup_in(const fs::path& folder, const char* name) {
  try {
    return read_setup_file(open_files(folder)->read(name));
  } catch (const DecodeError& error) {
    throw RunError(fmt::format("{} is damaged: {}", (folder / name).string(), error.what()));
  }
}

Setup read_either_setup(const fs::path& folder) {
  try {
    return read_setup_in(folder, run_file::kSetup);
  } catch (const RunError&) {
    if (!open_files(folder)->exists(run_file::kSpareSetup)) throw;
    return read_setup_in(folder, run_file::kSpareSetup);
  }
}

}  // namespace

fs::path RunManifest::cluster_file() const {
  const auto found = options.find(kClusterOption);
  return found == options.end() ? "" : found->second;
}

void make_output_folder(const fs::path& folder) {
  try {
    make_durable_folder(folder);
  } catch (const DiskError& error) {
    throw InputError(error.what());
  }
}

RunClaim::RunClaim(const fs::path& folder) {
  make_output_folder(folder);
  lock_ = lock_path(folder);
  if (!lock_) throw InputError(folder.string() + " is in use by another command");
}

Tick RunManifest::ordered_end() const {
  Tick end = kMaxTick;
  if (const auto found = options.find(kEndOption); found != options.end())
    std::from_chars(found->second.data(), found->second.data() + found->second.size(), end);
  return end;
}

bool RunFolder::holds_run(const fs::path& path) {
  std::error_code unreadable;
  return fs::exists(path / run_file::kManifest, unreadable);
}

RunFolder RunFolder::create(const fs::path& path, Setup setup, RunManifest manifest) {
  if (holds_run(path)) throw InputError(path.string() + " already holds a run");
  RunFolder folder;
  folder.path_ = fs::weakly_canonical(fs::absolute(path));
  folder.setup_ = std::make_shared<const Setup>(std::move(setup));
  write_setups(folder.path_, *folder.setup_);
  if (manifest.local) {
    fs::remove(folder.path_ / manifest.key_file);  // of a creation that was cut short
    write_new_key(folder.path_ / manifest.key_file);
  }
  // By this the Python package tells its own command's run from another's in the same place.
  manifest.options["made_by_pid"] = std::to_string(::getpid());
  if (const std::string& archive = folder.setup_->options.archive; !archive.empty())
    manifest.options[kArchiveInodeOption] = inode_of(archive);
  folder.write_manifest(std::move(manifest));
  return folder;
}

RunFolder RunFolder::open(const fs::path& path) {
  if (!holds_run(path)) {
    throw InputError(
        fmt::format("{} is not a run's folder: it has no {}", path.string(), run_file::kManifest));
  }
  RunFolder folder;
  folder.path_ = fs::canonical(path);
  const auto setup = std::make_shared<Setup>(read_either_setup(folder.path_));
  folder.setup_ = setup;
  folder.reread_manifest();
  if (folder.manifest_.local) return folder;
  // Earlier releases recorded these by way of the command's working folder, which may be gone.
  folder.manifest_.key_file = direct_path(folder.key_file());
  const fs::path file = folder.manifest_.cluster_file();
  const auto cluster = find_cluster(setup->nodes, file.empty() ? file : direct_path(file), folder.key_file());
  if (!cluster) return folder;
  if (std::error_code unreadable; !fs::exists(folder.key_file(), unreadable))
    folder.manifest_.key_file = cluster->key_file;
  folder.manifest_.options[kClusterOption] = cluster->file;
  fit_nodes(*setup, cluster->nodes);
  return folder;
}

std::vector<std::string> RunFolder::damaged_setups() const {
  std::vector<std::string> problems;
  for (const char* name : {run_file::kSetup, run_file::kSpareSetup}) {
    try {
      // Folders of store format 1 have no spare.
      if (name == run_file::kSetup || fs::exists(path_ / name)) read_setup_in(path_, name);
    } catch (const RunError& error) {
      problems.push_back(fmt::format("{}; `{}` and `{}` are the same, so copy the good one, as `resume` does",
                                     error.what(), run_file::kSetup, run_file::kSpareSetup));
    }
  }
  return problems;
}

void RunFolder::mend_setups() const {
  if (!damaged_setups().empty()) write_setups(path_, *setup_);
}

void RunFolder::upgrade_setups() const {
  const Bytes header = file_header(FileKind::kSetup, 0);
  if (open_files(path_)->read_part(run_file::kSetup, 0, header.size()) != header)
    write_setups(path_, *setup_);
}

void RunFolder::write_manifest(RunManifest manifest) {
  // The folder may have been renamed, and another run given its name.
  const Json there = Json::parse(open_files(path_)->read_if_there(run_file::kManifest), nullptr, false);
  if (there.contains("id") && there.at("id") != name_of(setup_->id))
    throw DiskError(path_.string() + " now holds another run");
  Json options = Json::object();
  for (const auto& [name, value] : manifest.options) options[name] = exact(value);
  const Json json = {{"format", kFormatVersion},
                     {"id", name_of(setup_->id)},
                     {"local", manifest.local},
                     {"key_file", exact(manifest.key_file)},
                     {"source", exact(manifest.source)},
                     {"ports", manifest.ports},
                     {"pids", manifest.pids},
                     {"options", options}};
  open_existing_files(path_)->replace(run_file::kManifest, bytes_of(json_text(json, 2) + "\n"));
  manifest_ = std::move(manifest);
}

RunFolder RunFolder::without(const std::vector<std::string>& names) const {
  if (names.empty()) return *this;
  const auto setup = std::make_shared<Setup>(*setup_);
  for (const std::string& name : names) {
    const auto node = std::ranges::find(setup->nodes, name, &NodeSpec::name);
    if (node == setup->nodes.end()) throw InputError("the run's cluster has no node " + name);
    node->retired = true;
    node->unlisted = false;
  }
  RunFolder folder = *this;
  folder.setup_ = setup;
  return folder;
}

RunFolder RunFolder::with(const msg::Roster& roster) const {
  std::vector<NodeSpec> listed = setup_->nodes;
  std::erase_if(listed, [](const NodeSpec& node) { return node.retired; });
  const auto setup = std::make_shared<Setup>(*setup_);
  roster.put_into(*setup);
  fit_nodes(*setup, listed);
  RunFolder folder = *this;
  folder.setup_ = setup;
  return folder;
}

void RunFolder::adopt(const msg::Roster& roster) {
  if (!roster.is_later_than(setup_->generation, setup_->own_nodes())) return;
  Setup setup = *setup_;
  roster.put_into(setup);
  write_setups(path_, setup);
  KeptOff kept_off = kept_off_;
  const std::vector<NodeSpec> met = met_;
  *this = open(path_);
  meet(met);
  keep_off(std::move(kept_off));
}

void RunFolder::meet(const std::vector<NodeSpec>& nodes) {
  if (nodes.empty()) return;
  met_.insert(met_.end(), nodes.begin(), nodes.end());
  const auto setup = std::make_shared<Setup>(*setup_);
  setup->stored_nodes = setup_->roster();
  take_in(setup->nodes, nodes);
  setup_ = setup;
}

void RunFolder::set_back_to(const Setup& setup) {
  write_setups(path_, setup);
  *this = open(path_);
}

void RunFolder::keep_off(KeptOff nodes) {
  kept_off_ = std::move(nodes);
  if (kept_off_.drained.empty() && kept_off_.others.empty()) return;
  const auto setup = std::make_shared<Setup>(*setup_);
  for (NodeSpec& node : setup->nodes) {
    node.retired |= std::ranges::count(kept_off_.drained, node.name) > 0;
    node.taken = std::ranges::count(kept_off_.others, node.name) > 0;
  }
  setup_ = setup;
}

void RunFolder::reread_manifest() {
  const std::string file = (path_ / run_file::kManifest).string();
  try {
    const Json json = read_folder_json(file);
    if (json.at("format") != kFormatVersion) {
      throw RunError(fmt::format("{} has format {}, and this release reads format {}", file,
                                 json.at("format").dump(), kFormatVersion));
    }
    if (json.at("id") != name_of(setup_->id)) throw RunError(file + " is of another run than its setup");
    RunManifest manifest{json.at("local"), text_in(json.at("key_file")), text_in(json.at("source")),
                         json.at("ports"), json.at("pids")};
    for (const auto& [name, value] : json.at("options").items()) manifest.options[name] = text_in(value);
    if (!manifest.ports.empty() && manifest.ports.size() != setup_->nodes.size()) {
      throw RunError(file + " is damaged: it needs one port for each node");
    }
    manifest_ = std::move(manifest);
  } catch (const Json::exception& error) {
    throw RunError(fmt::format("{} is damaged: {}", file, error.what()));
  }
}

RunFolder RunFolder::as_it_is_now() const {
  RunFolder now = *this;
  if (holds_run(path_)) now.reread_manifest();
  // `open` may have found the key and the cluster file in other places.
  now.manifest_.key_file = manifest_.key_file;
  if (const fs::path file = manifest_.cluster_file(); !file.empty())
    now.manifest_.options[kClusterOption] = file;
  return now;
}

std::optional<fs::path> RunFolder::reserving(const fs::path& file) {
  std::error_code unreadable;
  for (fs::path inner = fs::weakly_canonical(fs::absolute(file), unreadable); inner.has_relative_path();
       inner = inner.parent_path()) {
    const fs::path name = inner.filename();
    const bool reserved = name == kLockFile || std::ranges::count(run_file::kWorking, name) > 0 ||
                          std::ranges::count(run_file::kDescriptive, name) > 0;
    if (reserved && holds_run(inner.parent_path())) return inner.parent_path();
  }
  return std::nullopt;
}

bool RunFolder::owns(const fs::path& file) const {
  std::error_code unreadable;
  return reserving(file) == path_ ||
         fs::weakly_canonical(fs::absolute(file), unreadable) == fs::weakly_canonical(key_file(), unreadable);
}

std::vector<Address> RunFolder::addresses() const {
  std::vector<Address> addresses = addresses_of(setup_->nodes);
  for (NodeId node = 0; node < manifest_.ports.size(); ++node) addresses[node].port = manifest_.ports[node];
  return addresses;
}

bool RunFolder::any_node_running() const {
  for (NodeId node = 0; node < setup_->nodes.size(); ++node) {
    try {
      if (on_node_data(*this, node, [](const fs::path& data) { return data_in_use(data); })) return true;
    } catch (const DiskError&) {
      continue;  // a node is of no use there, and the others tell
    }
  }
  return false;
}

}  // namespace myelin
