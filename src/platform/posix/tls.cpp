#include "platform/posix/tls.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace myelin::posix {
namespace {

constexpr std::size_t kMinSecretBytes = 16;
constexpr std::uint64_t kRecordsPerKey = 1 << 16;  // a day-long run would wear out one AES-GCM key
constexpr char kIdentity[] = "myelin";

}  // namespace

TlsContext::TlsContext(ByteView secret) : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  if (secret.size() < kMinSecretBytes) {
    throw InputError(fmt::format("the cluster key must have at least {} bytes", kMinSecretBytes));
  }
  SHA256(secret.data(), secret.size(), key_.data());
  SSL_CTX* context = context_.get();
  MYELIN_CHECK(context != nullptr);
  MYELIN_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  // The machine's configuration is meant for its ways to other services, and may rule this version out.
  MYELIN_CHECK(SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1);
  SSL_CTX_clear_options(context, SSL_OP_NO_TLSv1_3);
  MYELIN_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_set_app_data(context, this);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_psk_client_callback(context, [](SSL* ssl, const char*, char* identity, unsigned identity_room,
                                              unsigned char* key, unsigned room) {
    OPENSSL_strlcpy(identity, kIdentity, identity_room);
    return copy_key(ssl, key, room);
  });
  SSL_CTX_set_psk_server_callback(context, [](SSL* ssl, const char*, unsigned char* key, unsigned room) {
    return copy_key(ssl, key, room);
  });
}

unsigned TlsContext::copy_key(SSL* ssl, unsigned char* key, unsigned room) {
  const auto& ours = static_cast<const TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))->key_;
  if (room < ours.size()) return 0;
  std::ranges::copy(ours, key);
  return ours.size();
}

// Lets OpenSSL read input_ and append to output_.
const BIO_METHOD* TlsSession::buffer_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
    MYELIN_CHECK(made != nullptr);
    BIO_meth_set_read(made, [](BIO* bio, char* to, int room) {
      ByteView& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const std::size_t size = std::min<std::size_t>(room, input.size());
      std::memcpy(to, input.data(), size);
      input = input.subspan(size);
      return static_cast<int>(size);
    });
    BIO_meth_set_write(made, [](BIO* bio, const char* from, int size) {
      append(static_cast<TlsSession*>(BIO_get_data(bio))->output_,
             ByteView(reinterpret_cast<const std::uint8_t*>(from), size));
      return size;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) { return long{command == BIO_CTRL_FLUSH}; });
    return made;
  }();
  return method;
}

TlsSession::TlsSession(const TlsContext& context, Side side)
    : ssl_(SSL_new(context.context_.get()), SSL_free) {
  MYELIN_CHECK(ssl_ != nullptr);
  BIO* buffers = BIO_new(buffer_method());
  MYELIN_CHECK(buffers != nullptr);
  BIO_set_data(buffers, this);
  BIO_set_init(buffers, 1);
  SSL_set_bio(ssl_.get(), buffers, buffers);
  if (side == Side::kCallee) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  SSL_set_connect_state(ssl_.get());
  // No authority is trusted, so a callee cannot offer a certificate in place of the key.
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
}

bool TlsSession::handshake() {
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1) throw_unless_starved(result, "the handshake failed: do both sides have the same key?");
  return result == 1;
}

ByteView TlsSession::decrypt() {
  // A record fits plaintext_, so OpenSSL holds nothing back from one call to the next.
  if (input_.empty()) return {};
  const int size = SSL_read(ssl_.get(), plaintext_.data(), plaintext_.size());
  if (size <= 0) throw_unless_starved(size, "the encrypted stream is damaged");
  return ByteView(plaintext_).first(std::max(size, 0));
}

bool TlsSession::encrypt(ByteView plaintext) {
  MYELIN_CHECK(plaintext.size() <= kTlsRecordBytes);
  if (++records_sent_ % kRecordsPerKey == 0) SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  if (SSL_write(ssl_.get(), plaintext.data(), plaintext.size()) > 0) return true;
  ERR_clear_error();
  return false;
}

std::array<std::uint8_t, 32> TlsSession::export_key(Side sender) const {
  const std::string_view label =
      sender == Side::kCaller ? "EXPERIMENTAL myelin caller" : "EXPERIMENTAL myelin callee";
  std::array<std::uint8_t, 32> key{};
  MYELIN_CHECK(SSL_export_keying_material(ssl_.get(), key.data(), key.size(), label.data(), label.size(),
                                          nullptr, 0, 0) == 1);
  return key;
}

void TlsSession::throw_unless_starved(int result, const char* failure) {
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return;
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  throw DecodeError(fmt::format("{} ({})", failure, reason != nullptr ? reason : "closed"));
}

}  // namespace myelin::posix
