// Runs the product's own commands, unchanged, in simulated time and over the simulated network. Their files
// are real. While one waits, the world moves: wrapped.cpp sends its clock, its waits and its sockets here.
#pragma once

#include <climits>
#include <exception>
#include <list>

#include "platform/posix/posix_host.h"
#include "sim/world/world.h"

namespace myelin::sim {

class Terminal {
 public:
  // The machine of a node, by its name.
  using Directory = std::function<NodeId(const std::string&)>;
  Terminal(World& world, Directory directory) : world_(world), directory_(std::move(directory)) {}

  // Counted from the command's start.
  struct Interruptions {
    Nanos ctrl_c = kNever;
    Nanos kill = kNever;
    int orders = INT_MAX;  // it is killed rather than send more than so many for a founding
    // Before its destructors remove files that a killed process would leave.
    std::function<void()> on_kill{};
  };
  struct Exit {
    enum class Status : std::uint8_t { kDone, kFailed, kBadInput, kKilled } status = Status::kDone;
    std::string complaint;

    bool done() const { return status == Status::kDone; }
  };
  // What a node or a judge throws meanwhile kills the command, and then comes out of here.
  Exit run(const std::function<void()>& command, const Interruptions& interruptions);
  // The words that follow `myelin`.
  Exit run(std::vector<std::string> words, const Interruptions& interruptions);
  // For an event to call: the present command is killed within that time.
  void kill_within(Nanos time) { kill_at_ = std::min(kill_at_, world_.now() + time); }
  // The machine that got the last such order.
  NodeId last_ordered() const { return last_ordered_; }

  // The one whose command's own code runs now, if any.
  static Terminal* current() { return current_; }
  Nanos now() const;
  std::uint64_t random() { return world_.random().next(); }
  bool interrupted() const { return world_.now() >= ctrl_c_at_; }
  std::unique_ptr<PosixHost> open(const HostOptions& options);
  void sleep(Nanos time);
  // Until that time, or until a session may have news. If the command is killed, its sessions fail.
  void await_session(Nanos until) noexcept;

  // Of the latest command: its standard output, and the entries that its last check of the record covered.
  std::string printed;
  std::int64_t checked_entries = 0;

 private:
  class Connections;
  void advance(const std::function<bool()>& done, Nanos limit) noexcept;
  bool lets_out(NodeId to, ByteView message);
  void check_alive() const;
  void kill() noexcept;

  static inline thread_local Terminal* current_ = nullptr;

  World& world_;
  Directory directory_;
  std::list<Connections*> open_;
  std::vector<Machine*> idle_;
  Nanos ctrl_c_at_ = kNever;
  Nanos kill_at_ = kNever;
  std::function<void()> on_kill_;
  int orders_left_ = 0;
  NodeId last_ordered_ = kNoNode;
  bool killed_ = false;
  bool polled_ = false;
  std::exception_ptr thrown_;
};

}  // namespace myelin::sim
