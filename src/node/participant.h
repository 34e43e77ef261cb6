#pragma once

#include "archive/inventory.h"
#include "node/chunk_keepers.h"
#include "node/file_server.h"
#include "node/mender.h"
#include "node/record_server.h"
#include "node/refill/refiller.h"
#include "node/reporter.h"
#include "node/reserve.h"
#include "node/roster_keeper.h"
#include "node/tail_memory.h"
#include "node/trimmer.h"

namespace myelin {

// A node's whole part in one run. It hands each message to the state machine that it is for, and polls them.
class Participant {
 public:
  Participant(Host& host, NodeId self, std::shared_ptr<const Blueprint> run, RecoveredLog recovered,
              bool founding, const StoredRuns& stored,
              std::shared_ptr<const consensus::Marks> synced_as_voter);

  void receive(Peer from, Message& message);
  void disconnected(Peer peer);
  Nanos poll();
  void describe(const msg::StatusRequest& request, msg::Status& status) const;
  using Reaches = std::map<StreamId, std::int64_t>;
  // What an inspection that begins now, and goes by that saved mark, must find in the logs.
  Reaches due_on_disk(Tick saved) const;
  // Writes again, from memory or from other nodes, what an inspection of this disk found wanting.
  void repair(const msg::Inspection& found, const archive::Inventory& inventory, const Reaches& due);
  // So that the run can be read after the node has left it.
  void leave();
  std::shared_ptr<const consensus::Marks> synced_as_voter() const { return member_.synced_as_voter(); }
  void retire(NodeId node) { member_.retire(node); }
  void heed_additions(const ReplicatedLog::IsAdded& is_added) { member_.heed_additions(is_added); }
  // Another node counts so many in the run. If that is false, this one needs the roster.
  bool knows_nodes(std::size_t nodes);
  void receive(msg::Roster roster) { roster_.receive(std::move(roster)); }
  void receive(const msg::Volunteer& volunteer, bool at_first_hand);
  std::optional<std::string> next_recruit();
  void set_draining(bool draining) { roster_.set_draining(draining); }
  const msg::Departure& departure() const { return roster_.departure(); }

  RunId id() const { return context_.run->id; }
  const std::shared_ptr<const Blueprint>& blueprint() const { return context_.run; }
  const Progress& progress() const { return context_.progress; }
  const std::vector<NodeId>& members() const { return context_.members; }
  auto keepers() const { return chunk_keepers(context_); }
  bool in_progress() const { return context_.has_clock() && !progress().over(); }
  // It has heard from a leader lately.
  bool led() const { return context_.led(); }
  // Or at any time.
  bool informed() const { return reporter_.informed(); }
  bool settled() const;
  bool has_pages() const;
  // Its disk has saved ticks that it could not read when it joined, and still lacks.
  bool worth_reloading() const { return log_.worth_recovering(); }

 private:
  // The entries, and a sum of how far the copies are confirmed.
  using OutcomeVersion = std::pair<std::int64_t, std::uint64_t>;

  void from_node(NodeId from, Message& message);
  void hear(NodeId from, msg::Bulletin& bulletin);
  void add_nodes();
  void hear_own_ledger();
  Copy* copy_of(ModuleId module);
  Copy& open_copy(ModuleId module, const std::vector<Tick>& pages = {});
  void follow_placement();
  void poll_parts();
  bool copies_may_wait();
  void poll_copies(Tick limit, bool memory_is_short);
  void poll_reserves(bool memory_is_short);
  void remove_stray_pages();
  // Says whether memory is short.
  bool keep_tails_in_budget();
  Tick synced() const;
  std::string trouble() const;
  void report();
  void store_outcome();
  void repair_logs(const msg::Inspection& found, const archive::Inventory& inventory, const Reaches& due);
  void doubt_disk();
  void store_setup();
  OutcomeVersion outcome_version() const;

  RunContext context_;
  ModuleLog log_;
  TickPort port_{context_};
  InputLogMember member_;
  std::map<ModuleId, Copy> copies_;
  std::map<ModuleId, Reserve> reserves_;  // of modules that it has no copy of
  RecordServer server_;
  FileServer file_server_{context_, copies_};
  Mender mender_{context_};
  Trimmer trimmer_{context_};
  Refiller refiller_{context_};
  Reporter reporter_;
  RosterKeeper roster_{context_};

  TailMemory memory_{context_};
  std::vector<ModuleId> reserved_;    // by the placement
  std::optional<Tick> strays_until_;  // the saved mark that it first heard of, until that has been passed
  std::int64_t placement_version_ = -1;
  OutcomeVersion stored_outcome_{-1, 0};
  std::optional<std::int64_t> recalled_entries_;  // of the outcome on disk at the start, once that is read
  Tick ledger_saved_ = 0;
  Nanos log_heard_at_ = INT64_MIN;  // from another member
  Nanos copies_due_at_ = INT64_MIN;
  unsigned outcome_writes_ = 0;  // under way
  bool disk_failing_ = false;
  Lifeline lifeline_;
};

}  // namespace myelin
