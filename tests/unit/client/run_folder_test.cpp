#include <unistd.h>

#include <fstream>

#include "base/errors.h"
#include "client/cluster/key_file.h"
#include "client/connection.h"
#include "client/folder/run_hints.h"
#include "harness.h"
#include "platform/posix/posix_files.h"

namespace myelin::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class Folder : public ::testing::Test {
 protected:
  Folder() { fs::create_directories(root / "run/nodes/n0"); }
  ~Folder() override { fs::remove_all(root); }
  RunFolder create() const { return RunFolder::create(root / "run", small_setup(), {.ports = {1, 2, 3, 4}}); }

  fs::path root = fs::temp_directory_path() / ("myelin-folder-" + std::to_string(::getpid()));
};

TEST_F(Folder, HasAPrivateKeyAndIsNotCreatedTwice) {
  const RunFolder folder = create();
  EXPECT_EQ(fs::status(folder.key_file()).permissions(), fs::perms{0600});
  EXPECT_EQ(read_key(folder.key_file()).size(), 64);
  EXPECT_THROW(create(), InputError);
}

TEST_F(Folder, ACopyOpensAndIsNotLive) {
  const RunClaim claim(root / "run");
  const RunFolder original = create();
  const auto node = lock_path(original.node_data(0));
  fs::copy(root / "run", root / "copy", fs::copy_options::recursive);
  const RunFolder copy = RunFolder::open(root / "copy");
  EXPECT_EQ(copy.addresses().at(3).port, 4);
  EXPECT_TRUE(original.any_node_running());
  EXPECT_FALSE(copy.any_node_running());
  EXPECT_THROW(RunClaim{original.path()}, InputError);
  EXPECT_FALSE(RunClaim::stands(copy.path()));
}

TEST_F(Folder, NamesWhatIsWrongWithItsManifest) {
  create();
  const auto open = [&] { RunFolder::open(root / "run"); };
  std::ofstream(root / "run/run.json") << R"({"format": 2})";
  EXPECT_THAT(open, ThrowsMessage<RunError>(HasSubstr("has format 2")));
  std::ofstream(root / "run/run.json") << "{";
  EXPECT_THAT(open, ThrowsMessage<RunError>(HasSubstr("run.json is damaged")));
}

TEST_F(Folder, OwnsAClustersKeyUnderAnyOfItsNames) {
  write_new_key(root / "cluster.key");
  const RunFolder folder = RunFolder::create(root / "run", small_setup(),
                                             {.local = false, .key_file = root / "run/../cluster.key"});
  EXPECT_TRUE(folder.owns(root / "cluster.key"));
  EXPECT_FALSE(folder.owns(root / "spikes.csv"));
}

TEST_F(Folder, KeysHaveLimits) {
  for (const std::size_t size : {15, 65537}) {
    std::ofstream(root / "key") << std::string(size, 'k');
    EXPECT_THROW(read_key(root / "key"), InputError);
  }
  EXPECT_THROW(read_key(root / "missing"), InputError);
}

TEST_F(Folder, ARunThatNeverBeganHasEndedForItsClients) {
  Connection run(create());
  EXPECT_FALSE(run.wait_until_running());
  EXPECT_EQ(run.tick(), 0);
  EXPECT_THAT([&] { run.send("s", 0, {1}).result(); }, ThrowsMessage<RunError>(HasSubstr("the run ended")));
  EXPECT_THROW(run.send("eye", 0, {1}), InputError);
  ActuatorReader reader = run.actuator("narrow");
  EXPECT_FALSE(reader.next());
  EXPECT_TRUE(reader.finished());
}

// The `stop` of 0.1.0 could store a generation that no node has. It listed no foundings.
TEST_F(Folder, RaisesDoubtOnlyWithAGenerationThatThisReleaseStored) {
  RunFolder folder = create();
  const ReplicaState silent;
  const ReplicaState own{
      .log = ReplicaState::Log::kIntact, .position = {0, 1, 0, 0, 0}, .members = {"a", "b", "c"}};
  const std::vector<Replica> nodes{{"a", &own}, {"b", &own}, {"c", &own}, {"d", &silent}};
  folder.adopt({1 << 16, folder.setup()->nodes});
  EXPECT_EQ(find_quorum(nodes, hints_of(folder)).doubt, "");
  folder.adopt({2 << 16, folder.setup()->nodes, {{2 << 16, 0, 0}}});
  EXPECT_THAT(find_quorum(nodes, hints_of(folder)).doubt, HasSubstr("rebuilt the input log"));
}

}  // namespace
}  // namespace myelin::testing
