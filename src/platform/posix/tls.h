// TLS 1.3 under a pre-shared key, from bytes to bytes. It knows no socket.
#pragma once

#include <openssl/bio.h>

#include <array>
#include <memory>

#include "base/types.h"

namespace myelin::posix {

inline constexpr std::size_t kTlsRecordBytes = 16384;

enum class Side : std::uint8_t { kCaller, kCallee };

// What the sessions of a process share. It must outlive their use.
class TlsContext {
 public:
  explicit TlsContext(ByteView secret);
  TlsContext(const TlsContext&) = delete;

 private:
  friend class TlsSession;
  static unsigned copy_key(SSL* ssl, unsigned char* key, unsigned room);

  std::array<std::uint8_t, 32> key_{};
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

// handshake() and decrypt() throw DecodeError once the other side breaks the protocol or lacks the key.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, Side side);
  TlsSession(const TlsSession&) = delete;

  // `ciphertext` must stay in place until handshake() returns false or decrypt() returns nothing.
  void feed(ByteView ciphertext) { input_ = ciphertext; }
  // True when both sides have proved the key.
  bool handshake();
  // The next piece of plaintext, valid until the next call. Empty when more must be fed.
  ByteView decrypt();
  // Appends one record to output(). False if the session has failed.
  bool encrypt(ByteView plaintext);
  // A key for what `sender` sends outside the stream. Only the two sides of this session can derive it.
  std::array<std::uint8_t, 32> export_key(Side sender) const;
  // Ciphertext for the other side. The caller erases what it has sent.
  Bytes& output() { return output_; }

 private:
  static const BIO_METHOD* buffer_method();
  void throw_unless_starved(int result, const char* failure);

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  ByteView input_;
  Bytes output_;
  std::uint64_t records_sent_ = 0;
  std::array<std::uint8_t, kTlsRecordBytes> plaintext_;
};

}  // namespace myelin::posix
