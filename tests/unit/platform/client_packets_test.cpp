#include "unit/platform/harness.h"

namespace myelin {
namespace {

class ClientPackets : public Cluster {
 protected:
  ClientPackets() {
    client.send(0, text("hello"));
    // A packet that comes before its keys are in place is dropped.
    EXPECT_TRUE(eventually([&] {
      client.call([&] { client.host->send_ahead(0, text("packet")); });
      return node.await(kFirstClient, 1).back() == text("packet");
    }));
  }

  Process node{options(0)};
  Process client{options(kNoNode)};
};

TEST_F(ClientPackets, ADatagramReachesTheClientWhileTheNodesOwnThreadStandsStill) {
  {
    const Pause pause(node);
    node.send_datagram(kFirstClient, text("value"));
    EXPECT_THAT(client.await(0, 1), testing::ElementsAre(text("value")));
  }
  EXPECT_THAT(client.await(0, 2), testing::ElementsAre(text("value"), text("value")));
}

TEST_F(ClientPackets, ALargeDatagramGoesOnlyOverTheConnection) {
  const Bytes large = pattern(kMostBytesSentAhead + 1, 0);
  node.send_datagram(kFirstClient, large);
  node.send(kFirstClient, text("last"));
  EXPECT_THAT(client.await(0, 2), testing::UnorderedElementsAre(large, text("last")));
}

TEST_F(ClientPackets, AMalformedOneClosesTheConnection) {
  client.call([&] { client.host->send_ahead(0, text("malformed")); });
  EXPECT_TRUE(client.loses(0));
}

}  // namespace
}  // namespace myelin
