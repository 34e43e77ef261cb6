// GCC 12 gave std::condition_variable::wait a new version, for threads that are cancelled, and ours never
// are. Nothing else keeps the program from running on GCC 11's libstdc++, so the linker sends those calls
// here.
#include <condition_variable>

extern "C" {

void wait_of_gcc_11(std::condition_variable* condition, std::unique_lock<std::mutex>& lock);
asm(".symver wait_of_gcc_11, " MYELIN_WAIT_SYMBOL "@GLIBCXX_3.4.11");

void wrapped_wait(std::condition_variable* condition,
                  std::unique_lock<std::mutex>& lock) asm("__wrap_" MYELIN_WAIT_SYMBOL);
void wrapped_wait(std::condition_variable* condition, std::unique_lock<std::mutex>& lock) {
  wait_of_gcc_11(condition, lock);
}
}
