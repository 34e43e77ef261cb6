#include "archive/offloader.h"

#include <spdlog/spdlog.h>

#include "archive/archived_units.h"
#include "archive/repair_units.h"
#include "control/founding/letting_go.h"
#include "protocol/run_context.h"
#include "store/file_numbers.h"
#include "store/layout.h"
#include "store/patience.h"

namespace myelin::archive {
namespace {

using Kind = RepairUnit::Kind;

constexpr int kRestsForAListing = 10;
constexpr Nanos kLongestRest = 5 * kSecond;
// For the other holder to copy the file, so that it is not written twice.
constexpr Nanos kHeadStart = 400 * kMillisecond;
// An older answer says little about the keeper or the archive.
constexpr Nanos kLongestAnswer = 30 * kSecond;
constexpr Nanos kLongestPause = 3600 * kSecond;

void check_stamp(Files& own, RunId run, Digest stamp) {
  if (setup_stamp(own, run) != stamp) throw RunError("the run's setup has just changed");
}

}  // namespace

void Offloader::attend(const ArchivePlace& place, Keepers keepers) {
  Run& run = runs_[place.run];
  run.place = place;
  run.wanted = true;
  if (run.keepers != keepers) {
    run.keepers = std::move(keepers);
    for (auto& [unit, file] : run.files) file = {.suspect = file.suspect, .error = file.error};
  }
  context_.wake = context_.now;
}

void Offloader::suspect(RunId run, const RepairUnit& unit) {
  if (const auto found = runs_.find(run); found != runs_.end()) found->second.files[unit] = {.suspect = true};
}

void Offloader::recall(RunId run, std::vector<RepairUnit> chunks) {
  if (const auto found = runs_.find(run); found != runs_.end()) found->second.recalls = std::move(chunks);
}

std::string Offloader::trouble(RunId run) const {
  const auto found = runs_.find(run);
  return found == runs_.end() ? "" : found->second.error;
}

Offloader::Listing Offloader::list(Files& own, RunId run, std::shared_ptr<const Terms> terms) {
  const Digest stamp = setup_stamp(own, run);
  if (!terms || terms->stamp != stamp) {
    std::optional<Setup> setup = read_setup(own, run);
    if (!setup || setup->options.archive.empty()) throw RunError(layout::setup(run) + " is damaged");
    check_stamp(own, run, stamp);
    const Blueprint blueprint(std::move(*setup));
    Terms read{stamp, ArchivePlace::of(blueprint)};
    // A tail may need the pages of such a snapshot.
    for (ModuleId module = 0; module < blueprint.model.part_count(); ++module)
      read.moves_snapshots.push_back(read.place.replicated && !learns(blueprint, module));
    terms = std::make_shared<const Terms>(std::move(read));
  }
  std::vector<RepairUnit> units;
  for (const auto& [stream, starts] : list_chunks(own, run)) {
    if (stream >= terms->moves_snapshots.size()) continue;  // the samples stay
    for (const Tick start : starts) units.push_back({Kind::kChunk, stream, start});
  }
  for (const auto& [module, folder] : numbered_in(own, layout::snapshots(run))) {
    if (module >= terms->moves_snapshots.size() || !terms->moves_snapshots[module]) continue;
    for (const auto& [number, name] : numbered_in(own, layout::snapshots(run) + '/' + folder))
      units.push_back({Kind::kSnapshot, module, number});
  }
  return {std::move(terms), std::move(units)};
}

void Offloader::begin_pass(Run& run) {
  run.wanted = false;
  run.busy = true;
  jobs_.run(
      run.place,
      [terms = run.terms](Files& own, ArchiveFolder& archive) {
        return list(own, archive.place().run, terms);
      },
      [this, &run, began = context_.now](Listing listing, const std::string& error) {
        context_.wake = context_.now = context_.host.now();
        run.busy = false;
        run.rest_until = context_.now + std::min(kRestsForAListing * (context_.now - began), kLongestRest);
        if (error.empty()) return take_listing(run, std::move(listing));
        if (std::exchange(run.error, error).empty()) spdlog::error("nothing moves to the archive: {}", error);
      });
}

void Offloader::take_listing(Run& run, Listing listing) {
  if (std::exchange(run.terms, listing.first) != listing.first) run.files.clear();
  const std::string& self = context_.peers[context_.self].name;
  std::map<RepairUnit, File> files;
  run.error.clear();
  for (RepairUnit& unit : listing.second) {
    const auto known = run.files.find(unit);
    const auto goes_first = [&](const std::string& name) {
      return outranks(name, self, unit.stream, unit.position);
    };
    const bool waits =
        unit.stream < run.keepers.size() && std::ranges::any_of(run.keepers[unit.stream], goes_first);
    const File file =
        known != run.files.end() ? known->second : File{.due = context_.now + (waits ? kHeadStart : 0)};
    if (file.due <= context_.now) run.queue.push_back(unit);
    if (!file.error.empty()) run.error = file.error;
    files.emplace(std::move(unit), file);
  }
  run.files = std::move(files);
  // One that keeps failing must not stand in the way of the others.
  std::ranges::stable_sort(run.queue, std::greater(), [&](const RepairUnit& unit) {
    return std::pair(!run.files[unit].error.empty(), run.files[unit].due);
  });
}

std::vector<Peer> Offloader::higher_keepers(const Run& run, const RepairUnit& chunk) const {
  std::vector<Peer> peers;
  if (chunk.stream >= run.keepers.size()) return peers;
  for (const std::string& name : run.keepers[chunk.stream]) {
    const auto peer = std::ranges::find(context_.peers, name, &Machine::name);
    if (peer != context_.peers.end() &&
        outranks(name, context_.peers[context_.self].name, chunk.stream, chunk.position))
      peers.push_back(peer - context_.peers.begin());
  }
  return peers;
}

void Offloader::offload(Run& run, const RepairUnit& unit) {
  const std::shared_ptr<const Terms> terms = run.terms;
  const bool replicated = terms->place.replicated;
  const std::vector<Peer> keepers = replicated ? std::vector<Peer>() : higher_keepers(run, unit);
  const bool trusts_name = !replicated && keepers.empty() && !run.files[unit].suspect;
  run.busy = true;
  jobs_.run(
      terms->place,
      [unit, trusts_name, stamp = terms->stamp, number = context_.host.random()](
          Files& own, ArchiveFolder& archive) -> std::optional<Digest> {
        const RunId id = archive.place().run;
        if (trusts_name && files_of(archive, unit).exists(path_of(id, unit))) return std::nullopt;
        return secure_in_archive(own, archive, unit, number, [&] { check_stamp(own, id, stamp); });
      },
      [this, &run, unit, terms, keepers](std::optional<Digest> digest, const std::string& error) {
        context_.wake = context_.now = context_.host.now();
        run.busy = false;
        File& file = run.files[unit];
        file.error = error;
        file.pause = error.empty() ? std::clamp(2 * file.pause, kHeadStart, kLongestPause) : 0;
        file.due = context_.now + (error.empty() ? file.pause : kRetryTime);
        if (!error.empty()) {
          if (std::exchange(run.error, error).empty()) spdlog::error("cannot move to the archive: {}", error);
          return run.queue.clear();
        }
        file.suspect = false;
        if (!digest) return;
        if (terms->place.replicated) return let_go(run, unit, terms->stamp);
        file.asked = context_.now;
        for (const Peer keeper : keepers)
          context_.send(keeper, run.place.run, KeepRequest{unit, *digest, file.asked});
      });
}

void Offloader::receive(Peer from, RunId run, const KeepRequest& request, bool draining) {
  constexpr unsigned kMostChecks = 64;
  MYELIN_WELL_FORMED(request.chunk.kind == Kind::kChunk);
  if (draining || checks_ >= kMostChecks) return;
  ++checks_;
  // Not paced, since it has to keep up with the run.
  lifeline_.on_disk(
      context_.host, DiskLane::kUpkeep,
      [run, request](Files& files) {
        const std::string path = path_of(run, request.chunk);
        files.evict(path);
        const std::optional<CheckedFile> own = check_unit(files, path, run, request.chunk);
        return own && own->digest == request.digest && !files.is_unsynced(path);
      },
      [this, from, run, request](bool keeps, const std::string& /*error*/) {
        --checks_;
        if (keeps) context_.send(from, run, KeepAnswer{request.chunk, request.asked});
      });
}

void Offloader::receive(RunId run, const KeepAnswer& answer) {
  const auto found = runs_.find(run);
  if (found == runs_.end()) return;
  const auto file = found->second.files.find(answer.chunk);
  if (file == found->second.files.end() || file->second.asked != answer.asked ||
      answer.asked < context_.now - kLongestAnswer)
    return;
  let_go(found->second, answer.chunk, found->second.terms->stamp);
}

// On the lane that opens runs, so that no founding comes between the check and the removal.
void Offloader::let_go(Run& run, const RepairUnit& unit, Digest stamp) {
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [id = run.place.run, unit, stamp](Files& files) {
        let_go_of_archived(files, id, stamp, path_of(id, unit));
        return true;
      },
      [this, &run, unit](bool gone, const std::string& /*error*/) {
        context_.wake = context_.now;
        if (gone) run.files.erase(unit);
        if (run.queue.empty()) index_.look_soon(run.place.run);
      });
}

void Offloader::bring_back(Run& run, const RepairUnit& chunk) {
  run.busy = true;
  const auto over = [this, &run](bool /*done*/, const std::string& error) {
    context_.wake = context_.now;
    run.busy = false;
    if (!error.empty()) spdlog::error("cannot copy from the archive: {}", error);
    if (run.recalls.empty()) index_.look_soon(run.place.run);
  };
  jobs_.run(
      run.terms->place,
      [chunk](Files& own, ArchiveFolder& archive) {
        return own.exists(path_of(archive.place().run, chunk)) &&
                       if_readable([&] { return has_intact(own, archive.place().run, chunk); })
                   ? nullptr
                   : copy_from_archive(archive, own, chunk);
      },
      [this, id = run.place.run, chunk, stamp = run.terms->stamp, over](std::shared_ptr<TemporaryFile> copy,
                                                                        const std::string& error) {
        if (!copy) return over(false, error);
        const auto name_it = [id, chunk, stamp, copy](Files& files) {
          if (if_readable([&] { return setup_stamp(files, id); }) == stamp)
            copy->put_in_place(files, path_of(id, chunk));
          copy->discard(files);
          return true;
        };
        context_.wake = context_.now;
        context_.on_disk(name_it, over, DiskLane::kArchive);
      });
}

void Offloader::poll() {
  const auto take_last = [](std::vector<RepairUnit>& units) {
    RepairUnit last = std::move(units.back());
    units.pop_back();
    return last;
  };
  for (auto& [id, run] : runs_) {
    if (run.busy) continue;
    if (index_.deleted(id)) {
      run = {.place = run.place};
    } else if (!run.queue.empty()) {
      offload(run, take_last(run.queue));
    } else if (run.wanted) {
      if (context_.reached(run.rest_until)) begin_pass(run);
    } else if (!run.recalls.empty() && run.terms) {
      bring_back(run, take_last(run.recalls));
    }
  }
  context_.wake = std::min(context_.wake, jobs_.poll());
}

}  // namespace myelin::archive
