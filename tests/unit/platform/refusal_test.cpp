// What a node does with callers that do not follow the protocol.
#include <openssl/ssl.h>

#include <list>

#include "base/codec.h"
#include "platform/posix/greeting.h"
#include "platform/posix/tls.h"
#include "unit/platform/harness.h"

namespace myelin {
namespace {

using posix::Greeting;
using testing::ElementsAre;
using testing::HasSubstr;

// Has the key, and writes whatever it is told to.
struct KeyHolder {
  explicit KeyHolder(const HostOptions& options) : context(options.key) {
    socket.connect(options.nodes[0].port);
    for (Bytes answer; !tls.handshake(); tls.feed(answer)) {
      socket.write(std::exchange(tls.output(), {}));
      answer = socket.read();
      MYELIN_CHECK(!answer.empty());
    }
  }

  void write(std::uint32_t length, const Bytes& body) {
    tls.encrypt(bytes_of(std::vector{length}));
    if (!body.empty()) tls.encrypt(body);
    socket.write(std::exchange(tls.output(), {}));
  }
  void write(const Bytes& message) { write(message.size(), message); }

  RawSocket socket;
  posix::TlsContext context;
  posix::TlsSession tls{context, posix::Side::kCaller};
};

// After each test the node must have heard nothing but from its good neighbour, whose connection still
// stands.
class Refusal : public Cluster {
 protected:
  void SetUp() override {
    neighbour.send(0, text("before"));
    node.await(1, 1);
  }

  void TearDown() override {
    neighbour.send(0, text("after"));
    EXPECT_THAT(node.await(1, 2), ElementsAre(text("before"), text("after")));
    EXPECT_EQ(node.call([&] { return node.heard.size(); }), 1);
    EXPECT_EQ(node.losses_of(1), 0);
  }

  std::string error_of_client(const HostOptions& settings, NodeId target) {
    Process client(settings);
    client.send(target, text("let me in"));
    EXPECT_TRUE(client.loses(target));
    return client.host->connection_error(target);
  }

  Process node{options(0)};
  Process neighbour{options(1)};
};

TEST_F(Refusal, WrongKey) {
  HostOptions stranger = options(kNoNode);
  stranger.key.back() ^= 1;
  EXPECT_THAT(error_of_client(stranger, 0), HasSubstr("same key"));
}

TEST_F(Refusal, CallMeantForAnotherNode) {
  HostOptions confused = options(kNoNode);
  confused.nodes[2].port = nodes[0].port;
  EXPECT_THAT(error_of_client(confused, 2), HasSubstr("node 0 answers at the address of node 2"));
}

TEST_F(Refusal, CallerThatTheClusterFileLacks) {
  HostOptions added = options(2);
  added.nodes[2].name = "new";
  EXPECT_THAT(error_of_client(added, 0), HasSubstr("its cluster file does not list new"));
}

TEST_F(Refusal, Garbage) {
  for (const Bytes& garbage :
       {text("GET / HTTP/1.1\r\n\r\n"), pattern(100'000, 7), Bytes(64), Bytes(64, 0xff)}) {
    const RawSocket socket;
    socket.connect(nodes[0].port);
    socket.write(garbage);
    EXPECT_NO_THROW(socket.await_close());
  }
}

TEST_F(Refusal, StalledHandshakes) {
  const RawSocket silent;
  silent.connect(nodes[0].port);
  KeyHolder never_greets(options(kNoNode));
  never_greets.write(10, text("half"));
  EXPECT_NO_THROW(silent.await_close());
  EXPECT_NO_THROW(never_greets.socket.await_close());
}

TEST_F(Refusal, IdleSocketsDoNotLockOutACallerWithTheKey) {
  const std::list<RawSocket> crowd(600);
  for (const RawSocket& socket : crowd) socket.connect(nodes[0].port);
  Process late(options(2));
  late.send(0, text("room for me"));
  EXPECT_THAT(node.await(2, 1), ElementsAre(text("room for me")));
  EXPECT_EQ(late.losses_of(0), 0);
  EXPECT_NO_THROW(crowd.front().await_close());
  node.call([&] { node.heard.erase(2); });
}

TEST_F(Refusal, BadGreetings) {
  for (const Bytes& greeting :
       {text("hello"), Bytes(posix::kMaxGreetingBytes + 1),
        encode(
            Greeting{.version = posix::kTransportVersion + 1, .from = 1, .from_name = "1", .to_name = "0"}),
        encode(Greeting{.from = 1, .from_name = "1", .to_name = "0", .release = "9.9.9"}),
        encode(std::tuple(2, 1, 0, 0, 0, 0, std::string("1"), std::string("0"))),  // as 0.1.0 greets
        encode(Greeting{.from = 0, .from_name = "0", .to_name = "0"}),
        encode(Greeting{.from = 1, .from_name = "3", .to_name = "0"}),
        encode(Greeting{.from = 1, .channel = Channel{kChannels}, .from_name = "1", .to_name = "0"})}) {
    KeyHolder caller(options(kNoNode));
    caller.write(greeting);
    caller.write(text("smuggled"));
    EXPECT_NO_THROW(caller.socket.await_close());
  }
}

TEST_F(Refusal, OversizedLength) {
  KeyHolder caller(options(kNoNode));
  caller.write(encode(Greeting{.to_name = "0"}));
  caller.write(kMaxMessageBytes + 1, {});
  EXPECT_TRUE(node.loses(kFirstClient));
}

TEST_F(Refusal, NoticeFromAClient) {
  KeyHolder caller(options(kNoNode));
  caller.write(encode(Greeting{.to_name = "0"}));
  caller.write(1U << 31U | 2U, {0x91, 0});
  EXPECT_TRUE(node.loses(kFirstClient));
}

TEST_F(Refusal, DamagedRecord) {
  KeyHolder caller(options(kNoNode));
  caller.write(encode(Greeting{.to_name = "0"}));
  caller.tls.encrypt(Bytes(4));
  caller.tls.output().back() ^= 1;
  caller.socket.write(caller.tls.output());
  EXPECT_TRUE(node.loses(kFirstClient));
}

TEST_F(Refusal, MessageThatTheActorCannotDecode) {
  Process client(options(kNoNode));
  client.call([&] {
    client.host->send(0, Channel::kUrgent, text("malformed"));
    client.host->send(0, Channel::kUrgent, text("never delivered"));
  });
  EXPECT_TRUE(node.loses(kFirstClient));
  EXPECT_TRUE(client.loses(0));
}

TEST(Tls, ACertificateDoesNotStandInForTheKey) {
  const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_set_pubkey(certificate.get(), key.get());
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  const std::shared_ptr<SSL_CTX> settings(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  const std::shared_ptr<SSL> impostor(SSL_new(settings.get()), SSL_free);
  ASSERT_EQ(SSL_use_cert_and_key(impostor.get(), certificate.get(), key.get(), nullptr, 1), 1);
  SSL_set_bio(impostor.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));

  const posix::TlsContext context(Bytes(16, 1));
  posix::TlsSession caller(context, posix::Side::kCaller);
  ASSERT_FALSE(caller.handshake());
  BIO_write(SSL_get_rbio(impostor.get()), caller.output().data(), caller.output().size());
  SSL_accept(impostor.get());
  Bytes answer(BIO_pending(SSL_get_wbio(impostor.get())));
  BIO_read(SSL_get_wbio(impostor.get()), answer.data(), answer.size());
  caller.feed(answer);
  EXPECT_THAT([&] { caller.handshake(); },
              testing::ThrowsMessage<DecodeError>(HasSubstr("certificate verify failed")));
}

TEST(Tls, StreamSurvivesChangesOfKeyAndAnyFragmentation) {
  const posix::TlsContext context(Bytes(16, 1));
  posix::TlsSession caller(context, posix::Side::kCaller);
  posix::TlsSession callee(context, posix::Side::kCallee);
  const auto shake = [](posix::TlsSession& from, posix::TlsSession& to) {
    const Bytes flight = std::exchange(from.output(), {});
    to.feed(flight);
    return to.handshake();
  };
  ASSERT_FALSE(caller.handshake());
  ASSERT_FALSE(shake(caller, callee));
  ASSERT_TRUE(shake(callee, caller));
  ASSERT_TRUE(shake(caller, callee));

  const Bytes sent = pattern(140'000, 0);
  for (const std::uint8_t& byte : sent) ASSERT_TRUE(caller.encrypt({&byte, 1}));
  Bytes received;
  for (ByteView rest = caller.output(); !rest.empty();) {
    const std::size_t size = std::min(rest.size(), 1 + rest.size() % 97);
    callee.feed(std::exchange(rest, rest.subspan(size)).first(size));
    for (ByteView piece = callee.decrypt(); !piece.empty(); piece = callee.decrypt()) append(received, piece);
  }
  EXPECT_TRUE(received == sent);
}

}  // namespace
}  // namespace myelin
