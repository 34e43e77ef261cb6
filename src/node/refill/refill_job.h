#pragma once

#include "node/refill/start_search.h"
#include "node/refill/stream_tap.h"
#include "retrace/retracing.h"

namespace myelin {

// Recomputes some modules' record from a tick on, with what the node's ticks leave of its cores.
class RefillJob {
 public:
  using Take = std::function<void(Retracing::Yield)>;

  // `parts` have their unrecorded senders among them, and `from` is a chunk's start.
  RefillJob(RunContext& context, std::vector<ModuleId> parts, Tick from, Take take);
  ~RefillJob();

  // Whether it has taken those.
  bool receive(NodeId from, msg::Items& items);
  bool receive(NodeId from, msg::FileCopy& file) { return search_ && search_->receive(from, file); }
  // It computes only while `wanted`.
  void poll(bool wanted);

  const std::vector<ModuleId>& parts() const { return parts_; }
  Tick next_chunk() const { return next_chunk_; }
  bool will_give(ModuleId module, Tick chunk) const {
    return !spent_ && chunk >= next_chunk_ && std::ranges::binary_search(parts_, module);
  }
  // The streams that it is waiting for.
  std::map<StreamId, const StreamTap*> awaited() const;
  const std::string& failure() const { return failure_; }

 private:
  void begin();
  void compute();

  RunContext& context_;
  const std::vector<ModuleId> parts_;
  const Take take_;
  Tick next_chunk_;
  std::optional<StartSearch> search_;
  std::shared_ptr<Retracing> retracing_;  // another thread's, while `computing_`
  std::map<StreamId, StreamTap> taps_;
  bool computing_ = false;
  bool spent_ = false;
  std::string failure_;
  Lifeline lifeline_;
};

}  // namespace myelin
