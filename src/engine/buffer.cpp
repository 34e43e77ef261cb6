#include "engine/buffer.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <atomic>
#include <mutex>
#include <new>

#include "engine/prefetch.h"

namespace myelin::engine {
namespace {

constexpr std::size_t kHugePage = std::size_t{2} << 20U;
constexpr std::size_t kSharedBytes = 4 * kHugePage;

std::atomic<std::size_t> bytes_in_use = 0;

// The kernel zeroes each page when it is first touched, so threads that fill an array share that work.
std::shared_ptr<char> map_huge_pages(std::size_t bytes) {
  std::size_t mapped = bytes + kHugePage;
  void* start = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  void* aligned = start;
  std::align(kHugePage, bytes, aligned, mapped);
  munmap(start, bytes + kHugePage - mapped);
  munmap(static_cast<char*>(aligned) + bytes, mapped - bytes);
  madvise(aligned, bytes, MADV_HUGEPAGE);
  ASAN_POISON_MEMORY_REGION(aligned, bytes);
  return {static_cast<char*>(aligned), [bytes](char* pages) {
            ASAN_UNPOISON_MEMORY_REGION(pages, bytes);
            munmap(pages, bytes);
          }};
}

// Smaller arrays lie end to end in shared pages, which go when the last of them does. On small pages, a
// module with many projections spends a tenth of its time on misses in the TLB.
class SharedPages {
 public:
  static SharedPages& of_process() {
    static SharedPages pages;
    return pages;
  }

  std::shared_ptr<char> take(std::size_t bytes) {
    const std::scoped_lock lock(mutex_);
    if (used_ + bytes > kSharedBytes) {
      present_ = next_ ? std::move(next_) : map_huge_pages(kSharedBytes);
      used_ = 0;
    }
    char* const first = present_.get() + used_;
    used_ += round_up(bytes, kCacheLine) + kCacheLine;  // with a gap, for the sanitizer to watch
    return {present_, first};
  }

  std::array<std::shared_ptr<char>, 2> present_and_next() {
    const std::scoped_lock lock(mutex_);
    if (!next_) next_ = map_huge_pages(kSharedBytes);
    return {present_, next_};
  }

 private:
  std::mutex mutex_;
  std::shared_ptr<char> present_;
  std::shared_ptr<char> next_;
  std::size_t used_ = kSharedBytes;
};

}  // namespace

void touch_memory_ahead() {
  for (const std::shared_ptr<char>& pages : SharedPages::of_process().present_and_next()) {
    // Page by page, since no other thread can map memory during a call.
    for (std::size_t at = 0; pages && at < kSharedBytes; at += kHugePage)
      madvise(pages.get() + at, kHugePage, MADV_POPULATE_WRITE);
  }
}

std::shared_ptr<void> allocate_memory(std::size_t bytes) {
  std::shared_ptr<char> memory = bytes <= kSharedBytes / 2 ? SharedPages::of_process().take(bytes)
                                                           : map_huge_pages(round_up(bytes, kHugePage));
  ASAN_UNPOISON_MEMORY_REGION(memory.get(), bytes);
  bytes_in_use += bytes;
  return {memory.get(), [memory, bytes](void* /*first*/) { bytes_in_use -= bytes; }};
}

std::size_t allocated_bytes() { return bytes_in_use; }

}  // namespace myelin::engine
