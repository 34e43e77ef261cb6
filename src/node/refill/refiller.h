#pragma once

#include "node/refill/refill_job.h"

namespace myelin {

// Recomputes chunks that no node gives, for the keepers that the leader sends here. They take each from
// memory, so a crash costs only the way from the last snapshot. See docs/internals/refill.md.
class Refiller {
 public:
  explicit Refiller(RunContext& context) : context_(context) {}

  void receive(NodeId keeper, const msg::Read& read);
  // Whether it has taken those.
  bool receive(NodeId from, msg::Items& items) { return job_ && job_->receive(from, items); }
  bool receive(NodeId from, msg::FileCopy& file) { return job_ && job_->receive(from, file); }
  void poll();

 private:
  struct Want {
    NodeId keeper = kNoNode;
    Tick from = 0;
    Nanos asked = 0;
    bool answered = false;

    Tick chunk() const { return round_down(from, kChunkTicks); }
  };

  bool has(ModuleId module, const Want& want) const { return chunks_.contains({module, want.chunk()}); }
  void answer(ModuleId module, Want& want);
  bool add_lacking_senders();
  void begin_job();
  std::string obstacle(const std::vector<ModuleId>& parts) const;
  void refuse(const std::vector<ModuleId>& parts, const std::string& cause);
  bool is_next_chunk_wanted() const;
  void keep(Retracing::Yield yield);
  void store(std::function<void(Files&)> write);

  RunContext& context_;
  std::map<ModuleId, Want> wants_;
  std::set<ModuleId> lacking_senders_;  // their record is lost too, so they are computed along
  std::optional<RefillJob> job_;
  std::map<std::pair<ModuleId, Tick>, std::vector<Bytes>> chunks_;  // the last two of each module
  Nanos wanted_at_ = INT64_MIN;
  unsigned unwritten_ = 0;
  Lifeline lifeline_;
};

}  // namespace myelin
