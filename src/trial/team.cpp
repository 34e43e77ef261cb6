#include "trial/team.h"

namespace myelin::trial {
namespace {

constexpr std::chrono::microseconds kAwake{200};

}  // namespace

Team::Team(unsigned threads) : loop_(threads) {
  for (unsigned thread = 1; thread < threads; ++thread)
    helpers_.emplace_back([this, thread] { help(thread); });
}

Team::~Team() {
  stopping_ = 1;
  ++loops_;
  loops_.notify_all();
}

void Team::for_each(std::size_t count, const std::function<void(std::size_t)>& body) {
  if (count < 2 || loop_.active()) return Serial().for_each(count, body);
  loop_.open(count, body);
  ++loops_;
  loops_.notify_all();
  loop_.finish(0, kAwake);
}

void Team::help(std::size_t thread) {
  for (std::uint32_t seen = loops_; stopping_ == 0; seen = loops_) {
    loop_.help(thread, stopping_);
    if (stopping_ == 0 && !posix::spin_until([&] { return loops_ != seen; }, kAwake)) loops_.wait(seen);
  }
}

}  // namespace myelin::trial
