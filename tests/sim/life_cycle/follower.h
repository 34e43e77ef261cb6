// A program beside the commands: it follows the whole record until the run ends, and feeds the sensor.
#pragma once

#include "client/client.h"
#include "client/folder/run_folder.h"
#include "sim/life_cycle/given.h"

namespace myelin::sim {

class Follower final : public Actor {
 public:
  // `ended` is told how far it got, if it ends without an error.
  Follower(Host& host, const RunFolder& folder, Given& given, std::function<void(Tick)> ended);

  bool done() const { return done_; }
  void receive(Peer from, ByteView message) override { client_.receive(from, message); }
  void disconnected(Peer peer) override { client_.disconnected(peer); }
  Nanos poll() override;

 private:
  // Whether it took anything.
  bool read();
  void feed();

  Host& host_;
  Given& given_;
  std::function<void(Tick)> ended_;
  Client client_;
  std::map<StreamId, std::shared_ptr<RecordStream>> streams_;
  std::map<StreamId, Tick> reached_;  // by module
  std::int64_t entries_ = 0;
  Tick fed_ = 0;
  bool done_ = false;
};

}  // namespace myelin::sim
