// Preloaded into the program, to stand for what this machine is not: a slow name server, a low limit on
// socket buffers, and NFS. It also lists the folders and files that are synced, and who looks names up.
#include <dlfcn.h>
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <string_view>

#define REAL(name) reinterpret_cast<decltype(&(name))>(dlsym(RTLD_NEXT, #name))

namespace {

void note_sync(int file) {
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file));
  std::ofstream("synced.txt", std::ios::app) << path.string() + "\n";
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

// "silent.test" never gets an answer. "two.test" is 127.0.0.2, other names are 127.0.0.1, and no name server
// is asked.
int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  std::ofstream("look-ups.txt", std::ios::app) << std::to_string(getpid()) + " " + name + "\n";
  while (std::string_view(name) == "silent.test") pause();
  return REAL(getaddrinfo)(std::string_view(name) == "two.test" ? "127.0.0.2" : "127.0.0.1", service, hints,
                           found);
}

int setsockopt(int socket, int level, int name, const void* value, socklen_t size) {
  static const int limit = 212'992;
  return REAL(setsockopt)(socket, level, name, level == SOL_SOCKET && name == SO_RCVBUF ? &limit : value,
                          size);
}

// NFS refuses this for what is not open for writing, and shows no other machine a lock on a folder.
int flock(int /*file*/, int /*operation*/) {
  errno = EBADF;
  return -1;
}

int fsync(int file) {
  note_sync(file);
  return REAL(fsync)(file);
}

int fdatasync(int file) {
  note_sync(file);
  return REAL(fdatasync)(file);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
