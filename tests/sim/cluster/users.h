// The programs that use a run, each on the production client. They tell the history all that they get.
#pragma once

#include "client/client.h"
#include "sim/cluster/cluster.h"

namespace myelin::sim {

// It outlives its process, as a program does that keeps its place in a file.
class User {
 public:
  User(Cluster& cluster, const char* name)
      : cluster_(cluster), name_(name), machine_(cluster.world().add_client()) {}
  virtual ~User() = default;

  const char* name() const { return name_; }
  Machine& machine() { return machine_; }
  void start();  // unless it runs
  // It has had everything that the run has saved.
  virtual bool satisfied() const { return true; }

 protected:
  // Called before each poll of the client. Returns the local time by which it wants the next.
  virtual Nanos act(Client& client, Nanos now) = 0;
  // Drops whatever belongs to the client, which is about to go.
  virtual void forget() = 0;

  Cluster& cluster_;
  std::shared_ptr<const Setup> setup_ = cluster_.scenario().setup;  // as its folder has it

 private:
  class Process;
  const char* name_;
  Machine& machine_;
};

class Reader final : public User {
 public:
  Reader(Cluster& cluster, const std::vector<StreamId>& streams, NodeId only = kNoNode);
  bool satisfied() const override;
  // Where no good copy is left: what each stream's reader was told.
  const std::map<StreamId, std::string>& refusals() const { return refusals_; }
  // The longest that any stream has gone without a piece since the last call.
  Nanos take_longest_wait();

 private:
  struct Cursor {
    StreamId id = 0;
    std::int64_t next = 0;
    std::shared_ptr<RecordStream> stream{};
    Nanos reopen = 0;
    Nanos moved = 0;
  };
  Nanos act(Client& client, Nanos now) override;
  void forget() override;
  void end_wait(Cursor& cursor);
  void drain(Cursor& cursor);
  void see(StreamId stream, const ItemRange& piece);
  std::int64_t start_of(StreamId stream) const;

  NodeId only_;
  std::vector<Cursor> cursors_;
  std::map<StreamId, std::string> refusals_;
  Nanos longest_wait_ = 0;
};

class Motor final : public User {
 public:
  Motor(Cluster& cluster, std::uint32_t actuator);
  bool satisfied() const override { return next_ == msg::kFromNow || next_ >= cluster_.history().saved(); }

 private:
  Nanos act(Client& client, Nanos now) override;
  void forget() override {
    stream_.reset();
    reopen_ = 0;
  }

  std::uint32_t actuator_;
  Tick next_;
  std::shared_ptr<ActuatorStream> stream_;
  Nanos reopen_ = 0;
};

class Sender final : public User {
 public:
  // A sloppy one skips ticks, sends late and early, repeats and contradicts itself, and sends nonsense.
  Sender(Cluster& cluster, std::uint32_t sensor, bool sloppy);
  bool satisfied() const override { return unanswered_ == 0; }

  bool straggles = false;  // it goes by the saved mark, and not by the clock

 private:
  Nanos act(Client& client, Nanos now) override;
  void forget() override;
  void forget_unsealed() { next_ = 0; }
  void send_live(Client& client, Tick tick);
  void send_in_step(Client& client);
  void send(Client& client, msg::Offer offer, bool valid = true);
  Sample sample(Tick tick, int variant = 0) const;

  std::uint32_t sensor_;
  const Sensor& spec_;
  SensorMode mode_;
  double sloppiness_;
  Tick next_ = 0;
  std::size_t unanswered_ = 0;
};

// Sets parameters and makes lesions, several for a tick, late, on time and far ahead.
class Intervener final : public User {
 public:
  Intervener(Cluster& cluster, std::uint32_t sensor) : User(cluster, "an experimenter"), sensor_(sensor) {}
  bool satisfied() const override { return unanswered_ == 0; }

 private:
  Nanos act(Client& client, Nanos now) override;
  void forget() override { unanswered_ = due_ = 0; }
  void intervene(Client& client, Tick tick);

  std::uint32_t sensor_;
  std::uint64_t calls_ = 0;
  std::size_t unanswered_ = 0;
  Nanos due_ = 0;
};

}  // namespace myelin::sim
