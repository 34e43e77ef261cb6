#include "client/cluster/key_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>

#include "base/errors.h"
#include "base/printable.h"
#include "platform/posix/posix_files.h"

namespace myelin {
namespace {

constexpr std::size_t kLeastKeyBytes = 16;
constexpr std::size_t kMostKeyBytes = 65536;

}  // namespace

Bytes read_key(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  Bytes key(kMostKeyBytes + 1);
  stream.read(reinterpret_cast<char*>(key.data()), std::ssize(key));
  if (!stream && !stream.eof()) {
    throw InputError(fmt::format("cannot read the key {}: {}", printable(file.string()),
                                 std::generic_category().message(errno)));
  }
  key.resize(stream.gcount());
  const bool too_long = key.size() > kMostKeyBytes;
  while (!key.empty() && std::isspace(key.back())) key.pop_back();
  if (too_long || key.size() < kLeastKeyBytes) {
    throw InputError(
        fmt::format("{}: a key has {} to {} bytes", file.string(), kLeastKeyBytes, kMostKeyBytes));
  }
  return key;
}

void write_new_key(const std::filesystem::path& file) {
  std::array<std::uint8_t, 32> secret{};
  MYELIN_CHECK(getentropy(secret.data(), secret.size()) == 0);
  const std::string text = fmt::format("{:02x}\n", fmt::join(secret, ""));
  const int descriptor = open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor < 0)
    throw InputError(fmt::format("cannot create {}: {}", file.string(), std::strerror(errno)));
  const bool written =
      write(descriptor, text.data(), text.size()) == std::ssize(text) && fsync(descriptor) == 0;
  close(descriptor);
  if (written) return sync_into_parent(file);
  std::filesystem::remove(file);
  throw RunError("cannot write " + file.string());
}

}  // namespace myelin
