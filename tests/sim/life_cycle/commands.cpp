// A command may refuse. One that ends with status 0 is held to all that clients had when it began.
#include <fmt/format.h>

#include "client/stream_reader.h"
#include "launch/life_cycle.h"
#include "sim/cluster/violation.h"
#include "sim/life_cycle/run_life.h"

namespace myelin::sim {
namespace {

constexpr Nanos kPatience = 40 * kSecond;  // of the operator

void read_stream(StreamReader& reader, const RecordStream::Request& request, Given& given,
                 std::int64_t owed) {
  const auto stream = reader.open(request);
  std::int64_t reached = 0;
  while (const auto piece = reader.next(stream)) reached = given.see(request.stream, reached, *piece);
  require(reached >= owed, "a reader ends with {} of {} {}", reached, owed,
          request.stream == kLogStream ? "entries" : "saved ticks");
}

}  // namespace

RunLife::Interruptions RunLife::any_interruption() {
  const double share = random().unit();
  if (share < 0.1) return {.kill = random().spread(1, 100) * kMillisecond};
  if (share < 0.3) return {.kill = random().spread(100, 6000) * kMillisecond};
  if (share < 0.4) return {.ctrl_c = random().spread(1, 6000) * kMillisecond, .kill = kPatience};
  if (share < 0.7)
    return {.kill = kPatience, .orders = static_cast<int>(random().one_of({1, 1, 2, 3, 4, 5, 6}))};
  return {.kill = kPatience};
}

RunLife::Exit RunLife::report(const char* command, const Path& folder, Exit exit) {
  constexpr std::array kEnds{"succeeds", "fails", "fails", "is killed"};
  note(fmt::format("{} {}", command, kEnds[static_cast<std::size_t>(exit.status)]),
       fmt::format("({}) {}", folder.filename().string(), exit.complaint));
  // Nobody else may know how far the founding got.
  if (exit.status == Exit::Status::kKilled && terminal_.last_ordered() != kNoNode) {
    note("a founding is cut short");
    if (random().chance(0.6)) turn_off(terminal_.last_ordered());
  }
  return exit;
}

std::vector<std::string> RunLife::given_up() {
  if (!written_off_ || world_[victim_].running() || std::ranges::count(retired_, victim_) > 0) return {};
  note("--without", Site::name_of(victim_));
  return {Site::name_of(victim_)};
}

RunLife::Exit RunLife::read(const Path& folder, Given& given, bool follow,
                            const Interruptions& interruptions) {
  const auto command = [&, owed = given.saved(), entries = given.entries()] {
    const RunFolder run = RunFolder::open(folder);
    StreamReader reader(run, follow);
    for (ModuleId module = 0; module < run.setup()->model.part_count(); ++module)
      read_stream(reader, {module, 0, follow ? kNoEnd : reader.progress().saved}, given, owed);
    read_stream(reader, {kLogStream, 0, follow ? kNoEnd : reader.progress().recorded()}, given, entries);
  };
  return report(follow ? "following" : "reading", folder, terminal_.run(command, interruptions));
}

RunLife::Exit RunLife::resume(const Path& folder, const Interruptions& interruptions) {
  if (random().chance(0.7)) stop_forks();
  if (calm_ || random().chance(0.8)) end_ += random().spread(50, 2500);
  std::vector<std::string> words{"resume", folder, "--ticks", std::to_string(end_)};
  for (const std::string& name : given_up()) words.insert(words.end(), {"--without", name});
  note("resume", fmt::format("to tick {}", end_));
  ++resumes_;
  const Exit exit = report("resume", folder, terminal_.run(words, interruptions));
  ++resumes_;
  require(exit.status != Exit::Status::kBadInput, "`resume` takes its arguments amiss: {}", exit.complaint);
  if (exit.done()) given_.see_saved(end_);
  return exit;
}

RunLife::Exit RunLife::stop(const Path& folder, const Interruptions& interruptions,
                            const std::vector<std::string>& gone) {
  const auto command = [&, owed = given_.saved()] {
    const Stopped stopped = stop_run(RunFolder::open(folder), gone);
    require(stopped.saved >= owed && stopped.caveat.empty(), "`stop` keeps {} of {} saved ticks. {}",
            stopped.saved, owed, stopped.caveat);
    given_.see_saved(stopped.saved);
  };
  note("stop");
  return report("stop", folder, terminal_.run(command, interruptions));
}

// From then on another machine's data may be lost.
RunLife::Exit RunLife::verify(const Path& folder, const Interruptions& interruptions) {
  const Tick owed = given_.saved();
  const std::int64_t entries = given_.entries();
  const Exit exit = report("verify", folder, terminal_.run({"verify", folder}, interruptions));
  if (!exit.done()) return exit;
  const Tick verified = std::stoll(terminal_.printed.substr(std::string_view("ok: ").size()));
  require(verified >= owed && terminal_.checked_entries >= entries,
          "`verify` passes with {} of {} saved ticks and {} of {} entries", verified, owed,
          terminal_.checked_entries, entries);
  if (std::exchange(victim_, kNoNode) != kNoNode) note("a loss is made good");
  written_off_ = false;
  return exit;
}

void RunLife::gather(const Path& folder) {
  const Path out = new_path("gathered");
  const Tick owed = given_.saved();
  const std::int64_t entries = given_.entries();
  if (!report("gather", folder, terminal_.run({"gather", folder, "--out", out}, any_interruption())).done())
    return;
  const Tick gathered = RunFolder::open(out).manifest().ordered_end();
  require(gathered >= owed, "`gather` copies {} of {} saved ticks", gathered, owed);
  const Exit checked = terminal_.run({"verify", out}, {});
  require(checked.done(), "a gathered run does not verify: {}", checked.complaint);
  // It needs no nodes, so it is read in real time.
  const RunFolder copy = RunFolder::open(out);
  StreamReader reader(copy);
  for (const StreamId id : {StreamId{0}, StreamId{1}, kLogStream})
    read_stream(reader, {id}, given_, id == kLogStream ? entries : owed);
}

void RunLife::fork(const Path& folder) {
  const Tick at = random().chance(0.7) ? given_.saved() : random().between(0, given_.saved());
  // It may make a second run beside its own, to recompute the state.
  Path runs = new_path("fork");
  const Path out = runs / "fork";
  std::filesystem::create_directory(runs);
  Interruptions interruptions = any_interruption();
  interruptions.on_kill = [&] {
    runs = new_path("fork");
    std::filesystem::copy(out.parent_path(), runs, std::filesystem::copy_options::recursive);
  };
  note("fork", fmt::format("at tick {}", at));
  const Exit exit = report("fork", folder,
                           terminal_.run({"fork", folder, "--at", std::to_string(at), "--ticks",
                                          std::to_string(at + random().spread(1, 300)), "--out", out,
                                          "--cluster", home_ / "cluster.toml"},
                                         interruptions));
  require(exit.status != Exit::Status::kBadInput, "`fork` takes its arguments amiss: {}", exit.complaint);
  std::ranges::copy_if(std::filesystem::directory_iterator(runs), std::back_inserter(forks_),
                       RunFolder::holds_run);
  if (!exit.done()) return;
  Given past = given_.before(at);
  const bool all_on = site_.off.empty();
  const Exit reading = read(out, past, false, {.kill = 15 * kSecond});
  require(reading.done() || !all_on || !site_.off.empty() || victim_ != kNoNode,
          "with all machines on, a new fork cannot be read: {}", reading.complaint);
}

void RunLife::stop_forks() {
  std::erase_if(forks_, [&](const Path& fork) {
    Stopped stopped;
    const auto command = [&] { stopped = stop_run(RunFolder::open(fork)); };
    return report("a fork's stop", fork, terminal_.run(command, {.kill = kPatience})).done() &&
           site_.off.empty();
  });
}

}  // namespace myelin::sim
