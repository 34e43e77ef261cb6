// Windows of a long input log, on a run that is only files.
#include <unistd.h>

#include <random>

#include "base/errors.h"
#include "client/log_reader.h"
#include "harness.h"
#include "platform/posix/posix_files.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/node_files.h"

namespace myelin::testing {
namespace {

class LongLog : public ::testing::Test {
 protected:
  static constexpr Tick kTicks = 640'000;
  static constexpr std::uint32_t kChanging = 0, kSteady = 1, kInterventions = 2;
  using Row = std::tuple<Tick, std::uint32_t, bool, std::vector<float>>;

  // The steady sensor has new values three times. Markers and interventions are up to the whole run away.
  LongLog() {
    std::mt19937 random(5);
    for (Tick tick = 0; tick < kTicks; tick += kBlockTicks) {
      const Tick end = tick + kBlockTicks;
      const std::vector<float> now{static_cast<float>(tick + 1)};
      const auto any_block = static_cast<Tick>(random() % (kTicks / kBlockTicks)) * kBlockTicks;
      const Tick other = random() % 500 == 0 ? any_block : tick + (random() % 2 == 0 ? 640 : -640);
      entry::Seal changing{kChanging, tick, end, {{tick, random() % 3 == 0 ? now : std::vector<float>()}}};
      if (other >= 0 && other < tick) changing.late.push_back({other + (other == any_block ? 1 : 2), now});
      append(changing);
      append(entry::Seal{kSteady, tick, end, {{tick, tick % 256'000 == 0 ? now : std::vector<float>()}}});
      entry::Seal interventions{kInterventions, tick, end};
      if (other > tick) interventions.accepted.push_back({other, {now[0], 0, 0, 0}, entries.size()});
      append(interventions);
      append(entry::Save{tick, end});
      // The log does not grow evenly.
      for (int filler = 0; tick < 32'000 && filler < 20; ++filler) append({});
    }
    entries.resize(round_up(std::ssize(entries), kChunkPositions));
    for (auto first = entries.begin(); first != entries.end(); first += kChunkPositions)
      write_chunk(*files, setup.id, kLogStream, first - entries.begin(),
                  std::vector<Bytes>(first, first + kChunkPositions));
    outcome.progress.phase = Phase::kFinished;
    outcome.progress.end = kTicks;
    write_outcomes();
    std::ranges::sort(rows);
  }
  ~LongLog() override { std::filesystem::remove_all(folder.path()); }

  static myelin::Setup with_inputs() {
    myelin::Setup setup = small_setup();
    setup.model = parse_model(R"(
      sensor = [{ name = "changing", to = "m", channels = 1, gain = 1.0, deadline = 5, delay = 20 },
                { name = "steady", to = "m", channels = 1, gain = 1.0, deadline = 5, delay = 20 }]
      [[module]]
      name = "m"
      interventions = { deadline = 5, delay = 20 }
      population = [{ name = "p", size = 4, cell = "IF_curr_exp" }])");
    setup.options.sensor_modes.resize(setup.model.sensors.size(), SensorMode::kLive);
    return setup;
  }

  void append(const Entry& entry) {
    Progress& progress = outcome.progress;
    const auto* seal = std::get_if<entry::Seal>(&entry);
    progress.inputs.add(progress.entries++, seal, progress.saved, setup.model);
    entries.push_back(encode_entry(entry));
    if (const auto* save = std::get_if<entry::Save>(&entry)) progress.saved = save->to;
    if (seal == nullptr) return;
    progress.totals.stragglers = progress.totals.inputs_late += std::ssize(seal->late);
    for (const PackedSample& sample : seal->accepted) {
      if (!sample.values.empty()) last[seal->sensor] = sample.values.unpacked();
      rows.emplace_back(sample.tick, seal->sensor, false, last[seal->sensor]);
    }
    for (const PackedSample& sample : seal->late)
      rows.emplace_back(sample.tick, seal->sensor, true, sample.values.unpacked());
  }

  void write_outcomes() const {
    for (const NodeId node : outcome.members)
      write_outcome(*open_files(folder.node_data(node)), setup.id, outcome);
  }

  void expect_whole(Tick from, Tick to) const {
    std::vector<Row> found;
    InputReader reader(folder, from, to);
    while (const auto input = reader.next())
      found.emplace_back(input->sample.tick, input->sensor, input->late, input->sample.values);
    const auto first_of = [&](Tick tick) { return std::ranges::lower_bound(rows, Row{tick, 0, false, {}}); };
    EXPECT_EQ(found, std::vector<Row>(first_of(from), first_of(to))) << from << " to " << to;
  }

  RunFolder folder = RunFolder::create(
      std::filesystem::temp_directory_path() / ("myelin-long-log-" + std::to_string(::getpid())),
      with_inputs(), {});
  const myelin::Setup& setup = *folder.setup();
  Outcome outcome{initial_progress(setup), initial_placement(setup), setup.plan.members};
  std::unique_ptr<Files> files = open_files(folder.node_data(outcome.members[0]));
  std::vector<Bytes> entries;
  std::vector<Row> rows;
  std::map<std::uint32_t, std::vector<float>> last;
};

TEST_F(LongLog, WindowsHaveEveryInputWithItsValues) {
  for (const Tick length : {9'001, 150'001}) {
    for (Tick from = 0; from < kTicks + length; from += length) expect_whole(from, from + length);
  }
  expect_whole(500'000, kNoEnd);
}

TEST_F(LongLog, WindowsAreTheSameWithoutTheIndex) {
  outcome.progress.inputs = {};
  write_outcomes();
  for (const Tick from : {0, 300'000, 635'000}) expect_whole(from, from + 9'001);
}

TEST_F(LongLog, AWindowNeedsNoChunkBetweenARepeatAndItsValues) {
  // It has about tick 560,000. Without the outliers, no other reason is left to read it.
  files->remove(layout::chunk(setup.id, kLogStream, 90'000));
  outcome.progress.inputs.outliers.clear();
  write_outcomes();
  expect_whole(kTicks - 64, kTicks);
  EXPECT_THROW(expect_whole(0, kTicks), RunError);
}

TEST_F(LongLog, SavesAreReadFromShortlyBeforeTheirTick) {
  for (const Tick tick : {1, 31'999, 32'000, 40'000, 333'333, 640'000}) {
    LogReader log(folder, false);
    log.narrow_to_saves(tick);
    Entry entry;
    while (!std::holds_alternative<entry::Save>(entry)) entry = log.next().value();
    EXPECT_LT(std::get<entry::Save>(entry).from, tick);
    EXPECT_GE(std::get<entry::Save>(entry).from, tick - kChunkTicks);
  }
}

}  // namespace
}  // namespace myelin::testing
