#pragma once

#include <deque>

#include "base/codec.h"
#include "control/coordinator.h"
#include "control/founding/describe_replica.h"
#include "control/health/patience.h"
#include "control/input_log/sample_rereader.h"
#include "control/input_log/sealers.h"
#include "platform/suspend_meter.h"
#include "store/chunk_store.h"

namespace myelin {

// A node's seat at the input log. Every node has one, which is empty until the log makes it a member.
class InputLogMember final : private LogUser {
 public:
  InputLogMember(RunContext& context, bool founding,
                 std::shared_ptr<const consensus::Marks> synced_as_voter = nullptr);

  void receive(NodeId from, const msg::Consensus& message) { log_->receive(from, message.message); }
  void receive(NodeId from, msg::Reports& reports);
  void receive(NodeId from, msg::Items& items) { chunk_store_.receive(from, items); }
  void receive(Peer from, msg::Offers& offers);
  void receive(NodeId from, msg::ClockProbe probe);
  void receive(const msg::Resume& resume);
  void receive(const msg::Stop& stop);
  void receive(const msg::Restoring& restoring);
  void receive(Peer from, const msg::KeepSteps& request);
  void receive(Peer from, const msg::HandOver& plea);
  void poll();
  const Ledger& ledger() const { return ledger_; }

  void describe(const msg::StatusRequest& request, msg::Status& status) const;
  void describe(msg::Report& report) const;
  std::string trouble() const;  // with the disk
  Membership* membership() { return seat_ ? &seat_->coordinator.membership() : nullptr; }
  void add_nodes();
  void retire(NodeId node) { log_->retire(node); }
  void heed_additions(const ReplicatedLog::IsAdded& is_added) { log_->heed_additions(is_added); }
  void store_commit_mark() { log_->store_commit_mark(); }
  std::shared_ptr<const consensus::Marks> synced_as_voter() const { return log_->synced_as_voter(); }
  void rewrite() { log_->rewrite(); }
  bool settled() const { return !seat_ || (chunk_store_.idle() && !log_->owes_commit_mark()); }

  // The entries that this node can answer for.
  LogIndex entries() const { return (seat_ ? ledger_.progress() : context_.progress).entries; }
  // Those that it knows to be on its own disk.
  LogIndex synced_entries() const { return seat_ ? log_->synced_by(context_.self) : 0; }
  // Entries from that one on, if they are still in memory.
  std::optional<std::vector<Bytes>> recent_items(LogIndex from) const;
  void doubt(LogIndex position) { chunk_store_.doubt(position); }

 private:
  struct Seat {
    Seat(RunContext& context, const Ledger& ledger, InputSearch& search, ReplicatedLog& log)
        : budget(context),
          coordinator(context, ledger, log),
          sealers(context, ledger, search, log, budget, coordinator) {}
    SampleBudget budget;
    Coordinator coordinator;
    Sealers sealers;
  };

  void apply(LogIndex index, const std::shared_ptr<const Bytes>& entry) override;
  void restore(LogIndex next, ByteView snapshot) override;
  void send(NodeId to, Channel channel, Bytes message) override;
  Bytes history() const override;
  bool shares(ByteView history) const override;
  std::optional<Bytes> fill_in(ByteView outline) override;
  bool is_full() override;
  std::size_t bytes_to_spare() override;
  std::optional<std::size_t> stray(std::span<const Bytes> histories) const override;
  Bytes signature(std::uint64_t process, ByteView proposal) const override;
  ClockHistory own_history() const;

  void notice_suspend();
  void follow_membership();
  void poll_sealers();
  void end_chunk();
  void archive();

  RunContext& context_;
  Ledger ledger_;
  LogIndex restored_at_ = 0;  // it has applied the entries from here on
  // The entries that are not in a chunk on disk yet, and the ledger at the end of each whole chunk of them:
  // null if it is left out, and empty while it is being encoded.
  LogIndex recent_from_ = 0;
  mutable ReplicaDescriber describer_;
  SampleRereader::Entries recent_;
  std::size_t later_bytes_ = 0;  // of those that are past the first chunk
  std::deque<std::shared_ptr<Bytes>> snapshots_;
  ChunkStore chunk_store_;
  InputSearch search_{context_.run->model.sensors};
  SampleRereader rereader_{context_, ledger_, search_, chunk_store_};
  std::unique_ptr<ReplicatedLog> log_;
  std::optional<Seat> seat_;
  std::size_t snapshot_bytes_ = 0;  // of the last
  std::size_t bytes_since_snapshot_ = 0;
  const std::shared_ptr<TickHost> ticks_ = context_.host.tick_host();
  SuspendMeter suspends_{*ticks_};
  Nanos woke_at_ = INT64_MIN;
  Patience backoff_;
  Nanos patience_ = 0;
  Nanos stepping_until_ = INT64_MIN;  // as far as a lock-step robot's last seal or waiting step suggests
  bool had_seat_ = false;
  bool roused_ = false;  // by such a step, since the last poll
  Lifeline lifeline_;
};

}  // namespace myelin
