#include "platform/posix/arenas.h"

#include <malloc.h>
#include <pthread.h>

#include <memory>
#include <mutex>
#include <set>

namespace myelin::posix {
namespace {

// Freeing 64 KiB trims an arena, and from 128 KiB on a block may be mapped apart from it.
constexpr std::size_t kBlockBytes = 96 << 10;
constexpr int kHighestMappingThreshold = 32 << 20;

struct Handles {
  std::mutex mutex;
  std::set<ArenaHandle*> all;
};

// Threads may outlive main().
Handles& handles() {
  static Handles* const kept = [] {
    // A forked child starts threads too.
    const auto unlock = [] { handles().mutex.unlock(); };
    pthread_atfork([] { handles().mutex.lock(); }, unlock, unlock);
    return std::make_unique<Handles>().release();
  }();
  return *kept;
}

}  // namespace

// NOLINTBEGIN(*-no-malloc, *-owning-memory): only realloc allocates in another thread's arena
ArenaHandle::ArenaHandle() : block_(malloc(kBlockBytes)) {
  const std::lock_guard lock(handles().mutex);
  handles().all.insert(this);
}

ArenaHandle::~ArenaHandle() {
  const std::lock_guard lock(handles().mutex);
  handles().all.erase(this);
  free(block_);
}

void release_free_memory() {
  const std::lock_guard lock(handles().mutex);
  mallopt(M_TRIM_THRESHOLD, 0);
  for (ArenaHandle* handle : handles().all) {
    for (const std::size_t size : {std::size_t{1}, kBlockBytes}) {
      if (void* resized = realloc(handle->block_, size)) handle->block_ = resized;
    }
  }
  malloc_trim(0);
  mallopt(M_MMAP_THRESHOLD, kHighestMappingThreshold);
  mallopt(M_TRIM_THRESHOLD, 2 * kHighestMappingThreshold);
}
// NOLINTEND(*-no-malloc, *-owning-memory)

}  // namespace myelin::posix
