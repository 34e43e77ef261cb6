#include "client/cluster/cluster_file.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "base/errors.h"
#include "client/cluster/key_file.h"

namespace myelin {

static bool operator==(const Conditions& one, const Conditions& two) { return one.fields() == two.fields(); }

namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class ClusterFileTest : public ::testing::Test {
 protected:
  ClusterFileTest() {
    create_directories(folder_);
    write_new_key(folder_ / "key");
  }
  ~ClusterFileTest() override { remove_all(folder_); }

  ClusterFile read(const std::string& text) {
    std::ofstream(folder_ / "cluster.toml") << text;
    return read_cluster_file(folder_ / "cluster.toml");
  }
  void expect_refusal(const std::string& text, const std::string& message) {
    EXPECT_THAT([&] { read(text); }, ThrowsMessage<InputError>(HasSubstr(message))) << text;
  }
  static std::string node(const std::string& name, const std::string& address) {
    return "[[node]]\nname = '" + name + "'\naddress = '" + address + "'\n";
  }

  const std::string key_ = "key_file = 'key'\n";
  const std::filesystem::path folder_ = ::testing::TempDir() + "cluster-file-" + std::to_string(getpid());
};

TEST_F(ClusterFileTest, NodesWithOneHostAreOneMachine) {
  const auto nodes = read(key_ + node("a", "Rack1:1") + node("b", "localhost:1") + node("c", "rack1:2") +
                          node("d", "127.0.0.1:2") + node("e", "127.0.0.2:2"))
                         .nodes;
  EXPECT_EQ(nodes[0].machine, nodes[2].machine);
  EXPECT_EQ(nodes[1].machine, nodes[3].machine);
  EXPECT_EQ(std::set({nodes[0].machine, nodes[1].machine, nodes[4].machine}).size(), 3);
}

TEST_F(ClusterFileTest, AnAddressIsOneMachineHoweverItIsWritten) {
  const auto nodes =
      read(key_ + node("a", "[fd00::1]:1") + node("b", "[FD00:0::01]:2") + node("c", "127.0.0.9:1") +
           node("d", "[::ffff:127.0.0.9]:2") + node("e", "[::1]:1") + node("f", "127.0.0.1:2"))
          .nodes;
  const auto on = [](std::uint32_t machine) { return ::testing::Field(&NodeSpec::machine, machine); };
  EXPECT_THAT(nodes, ::testing::ElementsAre(on(0), on(0), on(2), on(2), on(4), on(4)));
}

TEST_F(ClusterFileTest, RefusesNumbersThatCouldBeAnotherAddressOrEveryOne) {
  for (const char* address : {"127.0.0.010:1", "127.0.0.089:1", "127.1:1", "0:1", "0x7f.0.0.1:1",
                              "2130706433:1", "[::0]:1", "[::ffff:0.0.0.0]:1"}) {
    expect_refusal(key_ + node("a", address), "cluster.toml:4: ");
  }
}

TEST_F(ClusterFileTest, ReadsWhatItWrites) {
  const std::vector<NodeSpec> nodes{{"a", "fd00::1", 65535, 4, "hall \"B\"", 0},
                                    {"b", "rack2", 7400, 0, "", 1}};
  const ClusterFile cluster = read(cluster_file_text(nodes, "key"));
  ASSERT_EQ(cluster.nodes.size(), 2);
  EXPECT_EQ(cluster.nodes[0].fields(), nodes[0].fields());
  EXPECT_EQ(cluster.nodes[1].fields(), nodes[1].fields());
  EXPECT_EQ(cluster.key_file, folder_ / "key");
  EXPECT_EQ(cluster.key.size(), 64);
}

TEST_F(ClusterFileTest, RefusesBadAddresses) {
  for (const char* address : {"rack", "rack:", ":1", "rack:0", "rack:65536", "rack:-1", "rack:1x",
                              "fd00::1:1", "a b:1", "0.0.0.0:1", "http://rack:1"}) {
    expect_refusal(key_ + node("a", address), "cluster.toml:4: ");
  }
}

TEST_F(ClusterFileTest, RefusesRepeatsAndUnknownKeys) {
  const std::string first = key_ + node("a", "rack:1");
  expect_refusal(first + node("a", "rack:2"), "cluster.toml:6: there is already a node");
  expect_refusal(first + node("b", "rack:1"), "cluster.toml:7: this is also the address of a");
  expect_refusal(first + "thread = 2\n", "cluster.toml:5: unknown key");
  expect_refusal(first + "threads = 0\n", "cluster.toml:5: threads must be");
}

TEST_F(ClusterFileTest, RefusesMissingAndShortKeys) {
  expect_refusal(node("a", "rack:1"), "key_file");
  expect_refusal("key_file = 'absent'\n", "cluster.toml:1: ");
  std::ofstream(folder_ / "short") << "secret\n";
  expect_refusal("key_file = 'short'\n", "myelin keygen");
}

}  // namespace
}  // namespace myelin
