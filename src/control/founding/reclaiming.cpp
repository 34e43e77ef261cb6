#include "control/founding/reclaiming.h"

#include <set>

#include "base/text.h"
#include "consensus/log_file.h"
#include "control/founding/generation_files.h"
#include "control/founding/giving_up.h"
#include "control/founding/lineage.h"
#include "platform/temporary_file.h"
#include "protocol/entries.h"
#include "store/layout.h"
#include "store/node_files.h"

namespace myelin {
namespace {

Setup setup_on(Files& files, RunId run) {
  std::optional<Setup> setup = read_setup(files, run);
  if (!setup) throw RunError(layout::setup(run) + " is missing or damaged: let the nodes repair it first");
  return std::move(*setup);
}

bool descends_from(const Setup& setup, std::uint32_t generation) {
  return generation == 0 || std::ranges::count(setup.foundings, generation, &Founding::generation) > 0;
}

struct EarlierLog {
  std::string path;
  std::uint32_t generation = 0;
  consensus::Position position;
  Tick saved = 0;  // by the entries since its snapshot
};

Tick last_save(const consensus::LogState& log) {
  for (LogIndex index = log.end(); index-- > log.first();) {
    if (const Entry entry = decode_entry(log.at(index)); const auto* save = std::get_if<entry::Save>(&entry))
      return save->to;
  }
  return 0;
}

// Of those that are set aside: the newest that is of none of the `undone` generations.
std::optional<EarlierLog> find_earlier_log(Files& files, RunId run, std::span<const Founding> undone) {
  const std::string folder = earlier_logs(layout::input_log(run));
  std::optional<EarlierLog> newest;
  for (const std::string& name : files.list(folder)) {
    const std::string path = (folder + '/').append(name);
    const auto log = consensus::LogFile(folder, run).parse(files.read(path)).state;
    if (!log || std::ranges::count(undone, generation_of(log->epoch), &Founding::generation) > 0 ||
        was_undone(files, run, generation_of(log->epoch)))
      continue;
    if (!newest || log->position() > newest->position)
      newest = {path, generation_of(log->epoch), log->position(), last_save(*log)};
  }
  return newest;
}

class Reclaimer {
 public:
  Reclaimer(Files& files, RunId run) : files_(files), setup_(setup_on(files, run)) {
    for (const std::string& stream : inside(layout::record(run))) {
      for (const std::string& group : inside(stream)) put_back(group);
    }
    for (const std::string& root : {layout::snapshots(run), layout::pages(run, true)}) {
      for (const std::string& module : inside(root)) put_back(module);
    }
    for (const std::string& name : files.list(layout::given_up(run))) {
      const auto founding = std::ranges::find(setup_.foundings, parse_number<Tick>(name), &Founding::saved);
      if (founding == setup_.foundings.end()) {
        files.remove(layout::given_up(run) + '/' + name);
      } else if (had_later_ticks({founding, setup_.foundings.end()})) {
        result.given_up_by.push_back(*founding);
      }
    }
    if (files.list(layout::given_up(run)).empty()) put_module_log_back();
  }

  Reclaimed result;

 private:
  std::vector<std::string> inside(const std::string& folder) const {
    std::vector<std::string> paths = files_.list(folder);
    for (std::string& path : paths) path.insert(0, folder + '/');
    return paths;
  }

  // Before the first of those foundings. A disk also notes one that gave up only entries, such as a stop.
  bool had_later_ticks(std::span<const Founding> since) const {
    if (barred_by_.contains(since.front().generation)) return true;
    copy_log_aside(files_, layout::input_log(setup_.id));
    const std::optional<EarlierLog> log = find_earlier_log(files_, setup_.id, since);
    return log && log->saved > since.front().saved;
  }

  // A disk notes each tick from which a founding has given its own history up.
  bool has_given_up(const Founding& founding) const {
    return files_.exists(fmt::format("{}/{}", layout::given_up(setup_.id), founding.saved));
  }

  void put_back(const std::string& folder) {
    for (const std::string& path : inside(folder)) {
      const std::size_t mark = path.rfind(kGivenUpInfix);
      if (mark == std::string::npos || files_.exists(path.substr(0, mark))) continue;
      const auto generation = parse_number<std::uint32_t>(path.substr(mark + kGivenUpInfix.size()));
      const auto bars_it = [&](const Founding& founding) {
        return founding.generation > generation && has_given_up(founding);
      };
      if (const auto bar = std::ranges::find_if(setup_.foundings, bars_it); bar != setup_.foundings.end()) {
        barred_by_.insert(bar->generation);
        continue;
      }
      if (!generation || !descends_from(setup_, *generation)) continue;
      files_.rename(path, path.substr(0, mark));
      ++result.files;
    }
  }

  // Under such a name its records count only where their digests fit, and displace no others.
  void put_module_log_back() {
    const std::string folder = layout::module_log(setup_.id);
    for (const std::string& name : files_.list(earlier_logs(folder))) {
      const std::string path = fmt::format("{}/{}{}", folder, layout::kAsidePrefix, name);
      if (files_.exists(path)) continue;
      replace_with_copy(files_, path, earlier_logs(folder) + '/' + name);
      ++result.files;
    }
  }

  Files& files_;
  const Setup setup_;
  std::set<std::uint32_t> barred_by_;  // the foundings for whose sake files stay aside
};

}  // namespace

Reclaimed reclaim(Files& files, RunId run) { return Reclaimer(files, run).result; }

std::pair<Tick, Tick> saved_since(Files& files, RunId run, std::uint32_t generation) {
  const Setup own = setup_on(files, run);
  const ReplicaState known = require_replica(files, run);
  const auto founding = std::ranges::find(own.foundings, generation, &Founding::generation);
  if (founding == own.foundings.end()) return {};
  if (!known.has_log() && known.saved <= founding->saved)
    return {founding->saved, computed_since(files, own, *founding)};
  if (known.generation < generation) return {};
  return {founding->saved, known.saved};
}

bool drop_founding(Setup& setup, std::uint32_t generation) {
  const auto first = std::ranges::find(setup.foundings, generation, &Founding::generation);
  if (first == setup.foundings.end() || setup.generation == 0) return false;
  setup.foundings.erase(first, setup.foundings.end());
  setup.generation = setup.foundings.empty() ? 0 : setup.foundings.back().generation;
  return true;
}

// The setup goes last, since it is what shows that there is something to undo.
void undo_founding(Files& files, const Setup& folder, std::uint32_t generation) {
  const Setup own = setup_on(files, folder.id);
  Setup earlier = own;
  if (!drop_founding(earlier, generation)) return;
  const auto undone = std::span(own.foundings).subspan(earlier.foundings.size());
  const std::string log_folder = layout::input_log(own.id);
  copy_log_aside(files, log_folder);
  const std::optional<EarlierLog> log = find_earlier_log(files, own.id, undone);
  if (!descends_from(own, folder.generation) && !descends_from(folder, generation))
    msg::Roster::of(folder).put_into(earlier);
  if (log && !descends_from(earlier, log->generation))
    throw RunError("that takes the copy of the run's folder with which the earlier ticks were saved");
  set_aside_all_since(files, own, undone);
  if (log && log->generation == earlier.generation)
    replace_with_copy(files, consensus::LogFile(log_folder, own.id).path(), log->path);
  for (const Founding& founding : undone)
    files.remove(fmt::format("{}/{}", layout::given_up(own.id), founding.saved));
  replace_setup(files, earlier, setup_file(earlier));
}

}  // namespace myelin
