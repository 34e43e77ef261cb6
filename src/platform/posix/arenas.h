// glibc's allocator keeps the top of each thread's arena, even through malloc_trim. It lets go only when a
// large block of that very arena is freed.
#pragma once

namespace myelin::posix {

// Such a block, in the arena of the thread that makes it.
class ArenaHandle {
 public:
  ArenaHandle();
  ArenaHandle(const ArenaHandle&) = delete;
  ArenaHandle& operator=(const ArenaHandle&) = delete;
  ~ArenaHandle();

 private:
  friend void release_free_memory();
  void* block_;
};

// Of all arenas that have a handle. glibc then stops adapting its thresholds, so they are left at the highest
// that it would choose.
void release_free_memory();

}  // namespace myelin::posix
