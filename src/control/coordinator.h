#pragma once

#include "consensus/replicated_log.h"
#include "control/controller.h"
#include "control/health/seat_watch.h"
#include "control/input_log/log_spread.h"
#include "control/repair/membership.h"
#include "control/repair/random_moves.h"
#include "control/reports/bulletin_sender.h"
#include "control/reports/overrun_tracer.h"
#include "control/returned_steps.h"

namespace myelin {

// The leader's decisions about the run as a whole: when it starts and ends, what is saved, and who holds
// what. Each goes through the input log, one at a time, and then to every node in a bulletin. No tick waits
// for it.
class Coordinator {
 public:
  Coordinator(RunContext& context, const Ledger& ledger, ReplicatedLog& log);

  void receive(NodeId from, msg::Reports& reports);
  void receive(const msg::ClockProbe& answer);
  void receive(const msg::Resume& resume);
  void receive(const msg::Stop& stop);
  void receive(const msg::Restoring& restoring);
  void receive(Peer from, const msg::KeepSteps& request);
  Membership& membership() { return membership_; }
  void add_nodes();
  void applied(const Entry& entry);
  // `stepping` is how far all sensors are sealed, once what is under way is committed.
  void poll(Tick stepping = 0);

  // An entry that ends the run or replaces its clock is under way, or waits only for the last steps.
  // A reopening is under way until all members have synced it.
  bool ending() const {
    return ending_ || awaits_members() || (context_.run->options.lockstep && stopping());
  }
  // The saved mark, once what is under way is committed.
  Tick proposed_saved() const { return std::max(ledger_.progress().saved, proposed_saved_); }
  void describe(const msg::StatusRequest& request, msg::Status& status) const;

 private:
  bool leads() const { return leadership_ != 0 && leadership_ == log_.leadership(); }
  bool lacks_clock_of(msg::ClockReading reading) const;
  bool halted() const;
  bool stopping() const;
  bool may_resume() const;
  bool awaits_members() const;
  bool awaits_deadlines() const;
  bool ready_to_start() const;
  std::optional<Arrivals> arrivals_before(Nanos moment, Nanos NodeUsage::* since) const;

  void saved(const entry::Save& save);
  void ask_for_lead();
  void watch_seats();
  void keep_a_seat_apart();
  void decide(const Entry& entry);
  Entry next_phase();
  Entry next_saved_mark();
  void add_usage(entry::Save& save);
  void review();
  void note(entry::Note note);

  RunContext& context_;
  const Ledger& ledger_;
  ReplicatedLog& log_;
  const std::uint64_t identity_ = context_.host.random();
  FailureDetector detector_;
  Membership membership_{context_, detector_, log_};
  std::optional<Controller> controller_{std::in_place, context_, detector_};  // never empty
  RandomMoves random_moves_{context_, detector_};
  BulletinSender bulletins_;
  OverrunTracer tracer_{*context_.run};
  LogSpread log_spread_;
  SeatWatch seats_;
  ReturnedSteps steps_{context_, ledger_.progress()};

  std::uint64_t leadership_ = 0;
  Nanos leading_since_ = 0;
  bool heard_of_clock_ = false;  // since then, while it lacked it
  bool deciding_ = false;
  bool ending_ = false;
  Tick proposed_saved_ = 0;
  Tick stepped_ = 0;       // as last announced
  bool reported_ = false;  // there may be more to save
  std::optional<entry::Publish> published_;

  std::optional<msg::Resume> resume_;
  std::uint64_t stop_clock_ = 0;  // under which the run has been told to stop
  std::uint64_t proposed_clock_ = 0;
  // The last clock that this member has seen, and a number of entries that includes its Prepare.
  std::uint64_t seen_clock_ = 0;
  LogIndex prepared_by_ = 0;
  NodeId followed_ = kNoNode;
  Nanos plead_at_ = 0;
  Nanos review_at_ = 0;
  Nanos saved_at_ = -kMaxTime;
  Nanos usage_at_ = 0;
  NodeId usage_next_ = kNoNode;
  Nanos loss_since_ = kNever;
  std::map<ModuleId, NodeId> restored_;  // since the last review
  std::size_t notes_under_way_ = 0;
};

}  // namespace myelin
