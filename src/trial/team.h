#pragma once

#include <thread>

#include "base/parallel.h"
#include "platform/posix/fork_join.h"

namespace myelin::trial {

// Threads that help one caller. They stay awake between the loops of a tick, as a node's do.
class Team final : public Parallel {
 public:
  explicit Team(unsigned threads);
  ~Team() override;

  void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override;
  unsigned width() const override { return helpers_.size() + 1; }

 private:
  void help(std::size_t thread);

  posix::ForkJoin loop_;
  std::atomic<std::uint32_t> loops_ = 0;
  std::atomic<std::size_t> stopping_ = 0;
  std::vector<std::jthread> helpers_;
};

}  // namespace myelin::trial
