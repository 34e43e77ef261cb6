// The blocking readers, on a run that is only files.
#include <unistd.h>

#include "base/errors.h"
#include "client/connection.h"
#include "client/spike_reader.h"
#include "harness.h"
#include "platform/posix/posix_files.h"
#include "store/chunks.h"
#include "store/node_files.h"

namespace myelin::testing {
namespace {

constexpr Tick kEnd = 2 * kChunkTicks - 5;

// Neuron k % 4 fires in each tick k. Each holder has one of the two chunks.
class StoredRecord : public ::testing::Test {
 protected:
  StoredRecord() {
    const myelin::Setup& setup = *folder.setup();
    Outcome outcome{initial_progress(setup), initial_placement(setup), setup.plan.members};
    outcome.progress.entries = 1;
    outcome.progress.phase = Phase::kFinished;
    outcome.progress.end = outcome.progress.saved = kEnd;
    for (const NodeId node : {0, 1}) {
      const auto files = open_files(folder.node_data(node));
      write_outcome(*files, setup.id, outcome);
      write_chunk(*files, setup.id, 0, node * kChunkTicks, chunk(node * kChunkTicks));
    }
  }
  ~StoredRecord() override { std::filesystem::remove_all(folder.path()); }

  static std::vector<Bytes> chunk(Tick from) {
    std::vector<Bytes> items = blocks(from, from + kChunkTicks, kEnd).items;
    for (Bytes& item : items) {
      Raster spikes(from);
      for (const Tick stop = from + kBlockTicks; from < stop; ++from)
        spikes.push(std::vector<NeuronId>(1, from % 4));
      RecordBlock block = decode_record_block(item);
      block.spikes = encode_spikes(spikes, 4);
      item = encode_record_block(block);
    }
    return items;
  }

  RunFolder folder = RunFolder::create(
      std::filesystem::temp_directory_path() / ("myelin-readers-" + std::to_string(::getpid())),
      small_setup(), {});
};

TEST_F(StoredRecord, BatchesOfSpikesCoverEveryTickOnce) {
  SpikeReader reader(folder, {.from = 7, .follow = true});
  Tick next = 7;
  for (SpikeBatch batch; reader.next(batch);) {
    ASSERT_EQ(batch.start, next);
    ASSERT_EQ(std::ssize(batch.tick), batch.stop - batch.start);
    for (std::size_t index = 0; index < batch.tick.size(); ++index, ++next) {
      ASSERT_EQ(std::tuple(batch.tick[index], batch.module[index], batch.neuron[index]),
                std::tuple(next, 0, next % 4));
    }
  }
  EXPECT_EQ(next, kEnd);
}

TEST_F(StoredRecord, AnActuatorIsReadFromTheRecord) {
  Connection run(folder);
  ActuatorReader reader = run.actuator("narrow", 4000);
  Tick next = 4000;
  while (const auto value = reader.next()) {
    ASSERT_EQ(value->tick, next);
    ASSERT_THAT(value->values, ::testing::ElementsAre(next++));
  }
  EXPECT_EQ(next, kEnd);
  EXPECT_FALSE(run.actuator("narrow").next());
}

TEST_F(StoredRecord, AReaderThatOutlivesItsConnectionThrows) {
  ActuatorReader reader = Connection(folder).actuator("narrow", 0);
  EXPECT_THROW(reader.next(), RunError);
}

}  // namespace
}  // namespace myelin::testing
