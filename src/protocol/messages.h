// Everything that nodes and clients say to each other. Any message may be lost, so whoever needs something
// asks again, and asking twice is harmless.
#pragma once

#include <optional>
#include <variant>

#include "protocol/blocks.h"
#include "protocol/disk_use.h"
#include "protocol/entries.h"
#include "protocol/feeds.h"
#include "protocol/inspection.h"
#include "protocol/pages.h"
#include "protocol/refounding_messages.h"
#include "protocol/sharing_messages.h"
#include "protocol/survey_messages.h"

namespace myelin {

// A synced block, as far as it lies within the run and past the saved mark that its holder knows.
struct BlockSummary {
  Tick from = 0;
  Tick to = 0;
  Digest digest = 0;
  Activity activity;
  MostlyNarrow lateness_us;
  Nanos finished = 0;  // 0 if under an earlier clock
  Holdups holdups;
  MYELIN_FIELDS(from, to, digest, activity, lateness_us, finished, holdups)
};

// One block of several modules, each of which two holders have synced with equal digests.
struct BlockTally {
  Tick from = 0;
  Tick to = 0;
  std::vector<Digest> digests;
  // As in entry::Save.
  Activity activity;
  MostlyNarrow lateness_us;
  Nanos finished = 0;
  std::uint64_t computed_once = 0;
  Bytes timings;  // packed, of the modules that had a tick later than notable_lateness_us()
  // When each module finished the block's sampled_tick(), in µs that wrap: see control/reports/tally.h.
  std::vector<std::uint32_t> finishes;
  MYELIN_FIELDS(from, to, digests, activity, lateness_us, finished, computed_once, timings, finishes)
};

// Whether nodes recompute the chunks that a keeper lacks: see docs/internals/refill.md.
enum class Refill : std::uint8_t { kNone, kUnderWay, kRefused };

// How one holder stands with one module.
struct CopyStatus {
  ModuleId module = 0;
  Tick computed = -1;  // the next tick to compute; -1 without an engine
  bool live = false;   // computing new ticks, not catching up through logged ones
  FeedId waiting_for = kNoFeed;
  // The holder can rebuild the state at any tick in [base, durable] from its own disk.
  Tick base = 0;
  Tick durable = 0;
  // It has checked and holds the record, but for the ticks in [gap_from, gap_to).
  Tick gap_from = 0;
  Tick gap_to = 0;
  Tick held = 0;  // like `durable`, but in memory
  // Pieces of the module's synapse lists, and pages of its base. While it lacks any, it can rebuild no state
  // at all.
  std::uint32_t lists_lacking = 0;
  Nanos tick_cost = 0;            // of all the threads that compute it, in the last few ticks
  bool unread = false;            // its disk may have more, in a file that it has not been able to read yet
  std::uint64_t tick_events = 0;  // in the ticks that `tick_cost` is of
  bool follows = false;           // it gives way to the node's other copies, since its twin goes first
  Tick head_start = kMaxTick;     // a new guest's blocks begin here, and count for no saved tick
  Tick ticks_on_time = 0;         // of its latest, in a row
  Refill refill = Refill::kNone;
  MYELIN_FIELDS(module, computed, live, waiting_for, base, durable, gap_from, gap_to, held, lists_lacking,
                tick_cost, unread, tick_events, follows, head_start, ticks_on_time, refill)
};

struct NodeHealth {
  bool up = false;      // heard from lately
  std::string trouble;  // why it does not count, such as "silent" or "disk failed: ..."; empty if it does
  bool voting = false;
  std::vector<CopyStatus> copies;
  std::int64_t log_gap = 0;  // of a member: old entries that it has yet to check or copy
  MYELIN_FIELDS(up, trouble, voting, copies, log_gap)
};

namespace msg {

// --- Feeds: between nodes, and from a module's computing holders to an actuator's client.

inline constexpr Tick kFromNow = -1;
inline constexpr Tick kCancel = -2;

// Which part of a link's way a subscription is. See routes.h.
enum class Leg : std::uint8_t { kDirect, kToRelay, kFromRelay };

struct Want {
  FeedId feed = 0;
  Tick from = 0;  // or kFromNow, or kCancel. Ticks well behind the saved mark are skipped: read the record.
  Leg leg = Leg::kDirect;
  static constexpr std::size_t kFixedFields = 2;
  MYELIN_FIELDS(feed, from, leg)
};

// A subscription stands until it is cancelled, or the sender restarts or stops computing the feed.
struct Subscribe {
  std::vector<Want> wants;
  MYELIN_FIELDS(wants)
};

struct Frames {
  std::vector<Frame> frames;
  // Between nodes, for timing round trips: the sender's time, and the receiver's last stamp plus the time for
  // which the sender has had it.
  Nanos stamp = 0;
  std::optional<Nanos> echo;
  // Between the holders of modules, while one is late: the next tick of each of the sender's copies.
  std::vector<std::pair<ModuleId, Tick>> reached;
  bool asks_how_far = false;
  MYELIN_FIELDS(frames, stamp, echo, reached, asks_how_far)
};

// --- Sensors: from a client to all three members of the input log, again until one of them answers.

inline constexpr Tick kMaxTicksAhead = 10'000;
inline constexpr Tick kMaxTicksBehind = 65'536;  // of the seal: for so long a member remembers its answers

// A marker for an earlier tick is a straggler, which readers have to look for. A client that follows a late
// brain is further behind the seal than kMaxTicksBehind.
constexpr Tick oldest_usual_marker(Tick sealed, Tick saved) {
  return std::min(sealed - kMaxTicksBehind, saved - kMaxTicksBehind / 2);
}

struct Offer {
  // kNothing and kRepeat, which stands for the last sample, are for runs that wait for their sensors. kLate
  // has missed its deadline already: in the run that is replayed, or by a clock that is gone.
  enum class Kind : std::uint8_t { kSample, kNothing, kLate, kRepeat };
  PackedSample sample;
  Kind kind = Kind::kSample;
  bool of_step = false;  // it displaces a sample that another connection has sent, and that is not sealed yet
  std::optional<SampleDeparture> departure;
  MYELIN_FIELDS(sample, kind, of_step, departure)
};

// Tells the offers for one tick apart. A tick may have so many interventions that 32 bits would not do.
using Fingerprint = std::uint64_t;

// From a follower, in place of a large offer.
struct Mention {
  Tick tick = 0;
  Fingerprint fingerprint = 0;
  MYELIN_FIELDS(tick, fingerprint)
};

// In lock-step, one that has no offers and asks nothing says that a step is waiting for the input log.
struct Offers {
  std::uint32_t sensor = 0;
  std::vector<Offer> offers;
  bool replayed = false;
  // The run's clock as the sender knows it, or 0. A resume moves the end, so a copy that was held up on its
  // way must not count after it: the sample may have been refused meanwhile.
  std::uint64_t clock = 0;
  bool witnessed = false;      // between members: the sender had them by their deadlines
  Nanos asked = 0;             // if not 0, the sender's time: it wants to hear which of them the member holds
  NodeId unreached = kNoNode;  // a member that has not said so. If it leads, the receiver passes its own on
  std::vector<Mention> mentions{};
  std::vector<Tick> wanted{};  // by the leader, of those that were mentioned
  MYELIN_FIELDS(sensor, offers, replayed, clock, witnessed, asked, unreached, mentions, wanted)
  static constexpr std::size_t kFixedFields = 7;

  bool has_samples() const { return !offers.empty() || !mentions.empty(); }
};

struct Answer {
  // A kNothing offer is kAccepted. One with kError never acts. One with kUnknown may have.
  enum class Outcome : std::uint8_t { kAccepted, kLate, kError, kUnknown };
  Tick tick = 0;
  Outcome outcome = Outcome::kAccepted;
  Fingerprint fingerprint = 0;  // of the offer that this answers
  std::string error;
  MYELIN_FIELDS(tick, outcome, fingerprint, error)
};

struct Answers {
  std::uint32_t sensor = 0;
  std::vector<Answer> answers;
  std::uint64_t clock = 0;  // a refusal is void if the sample has been offered again under another
  // The last Offers::asked, and what the member has kept of such messages, by tick and fingerprint.
  Nanos asked = 0;
  std::vector<std::pair<Tick, Fingerprint>> held;
  MYELIN_FIELDS(sensor, answers, clock, asked, held)
};

// --- The record: a module's from any of its holders, the input log's from any member. Any other node may
// still have old chunks.

// Answered once `from` is saved (a module) or applied (the log), or the run is over. A node keeps one
// waiting Read for each peer and stream.
struct Read {
  // From a node: an archive's word will not do, or the receiver is to recompute the items.
  enum class Purpose : std::uint8_t { kUsual, kItems, kRecompute };
  StreamId stream = 0;
  std::int64_t from = 0;
  // The limit as the reader knows it, if no leader will tell the node. Its digest vouches for a tail.
  SavedDigest known;
  std::int64_t adopted = 0;  // as in StatusRequest
  Purpose purpose = Purpose::kUsual;
  MYELIN_FIELDS(stream, from, known, adopted, purpose)
  static constexpr std::size_t kFixedFields = 4;
};

// The items from the one that holds `from` on, at most to the end of its chunk. With none and `from` below
// `limit`, this node has no good copy: ask another.
struct Items {
  StreamId stream = 0;
  std::int64_t from = 0;
  std::vector<Bytes> items;
  std::int64_t limit = 0;  // the saved mark, or the number of entries: positions from here on do not count
  bool over = false;
  std::string error;  // why there are none, if its disk could not be read: it may have them all the same
  std::uint32_t generation = 0;  // of the sender's setup
  std::int64_t recorded = 0;     // as in the sender's Progress
  bool archived = false;  // to a node, in place of the items: the chunk has two good copies without its own
  Refill refill = Refill::kNone;
  MYELIN_FIELDS(stream, from, items, limit, over, error, generation, recorded, archived, refill)
  static constexpr std::size_t kFixedFields = 8;
};

// --- Holders of one module, among themselves.

// Answered once there is something to send.
struct Fetch {
  ModuleId module = 0;
  Tick from = 0;        // -1: everything, to start afresh
  Tick checkpoint = 0;  // the asker wants only later ones
  // The asker computes these ticks itself, and wants them only from a twin that is far ahead.
  bool only_if_ahead = false;
  Tick reach = 0;           // of the asker's stub, if it has one
  bool in_reserve = false;  // the answer may trickle
  bool skips = false;       // a twin that is past `checkpoint`, and has no later one, is to make one
  bool lean = false;        // if it starts afresh, a fresh checkpoint will do in place of the twin's base
  bool state_only = false;  // and without any block
  MYELIN_FIELDS(module, from, checkpoint, only_if_ahead, reach, in_reserve, skips, lean, state_only)
};

struct Shipment {
  ModuleId module = 0;
  bool afresh = false;  // it begins at a chunk's start, and replaces what the asker has; or has only a state
  Tick saved = 0;
  std::vector<CheckpointPtr> checkpoints;
  std::vector<BlockPtr> blocks;
  SavedDigest confirmed;  // as far as the sender's copy is, and these blocks reach
  bool pieced = false;    // the last checkpoint's state is left out, and went ahead in pieces
  MYELIN_FIELDS(module, afresh, saved, checkpoints, blocks, confirmed, pieced)
};

// Part of a large checkpoint's state.
struct StatePiece {
  ModuleId module = 0;
  Tick tick = 0;
  std::uint32_t size = 0;  // of the whole
  std::uint32_t offset = 0;
  Bytes bytes;
  bool packed = false;  // see node/float_packing.h
  MYELIN_FIELDS(module, tick, size, offset, bytes, packed)
};

// --- Every node and the members of the input log.

struct CopyReport {
  CopyStatus status;
  std::vector<BlockSummary> blocks;
  MYELIN_FIELDS(status, blocks)
};

struct ClockReading {
  std::uint64_t clock = 0;  // 0: the sender does not know the run's time
  Nanos time = 0;
  MYELIN_FIELDS(clock, time)
};

struct Report {
  Nanos sent = 0;  // on the node's own clock
  ClockReading reading;
  Nanos round_trip = 0;
  NodeUsage usage;
  std::int64_t placement_version = 0;
  std::string trouble;
  std::string failure;  // a reason to stop the run
  bool voting = false;
  std::vector<CopyReport> copies;
  std::int64_t log_gap = 0;
  std::int64_t serial = 0;        // counts the reports of one process, which may overtake each other
  Nanos transit = 0;              // how long a bulletin takes from the leader to this node
  std::int64_t memory = 0;        // the bytes that the node may use, or 0 if it does not know
  std::vector<NodeId> unreached;  // its connections to these have failed, and they have not answered since
  Tick failing = kMaxTick;        // the tick that `failure` is in, if the earlier ones can still be computed
  std::map<ModuleId, std::int64_t> claimed_memory;  // the bytes that modules take beyond the plan
  MYELIN_FIELDS(sent, reading, round_trip, usage, placement_version, trouble, failure, voting, copies,
                log_gap, serial, transit, memory, unreached, failing, claimed_memory)
  static constexpr std::size_t kFixedFields = 14;
};

// Stands for a report.
struct Sign {
  NodeId node = 0;
  std::uint64_t incarnation = 0;
  std::int64_t serial = 0;
  std::int64_t placement_version = 0;
  ClockReading reading;
  // The least of its copies'.
  Tick computed = 0;
  Tick durable = 0;
  MYELIN_FIELDS(node, incarnation, serial, placement_version, reading, computed, durable)
};

// What a relay makes of the reports of two nodes that hold the same modules.
struct Pair {
  Sign one;  // the lower node
  Sign other;
  std::vector<ModuleId> modules;
  std::vector<BlockTally> blocks;
  // Neither has any trouble, and all their copies are live, complete and level with their twins.
  bool quiet = false;
  std::vector<Report> reports;  // both, without blocks. A quiet pair may do without
  MYELIN_FIELDS(one, other, modules, blocks, quiet, reports)
};

// Up the tree of control/reports/relay_tree.h.
struct Reports {
  std::vector<Report> reports;  // the sender's own, then those that it relays
  Tick synced = kMaxTick;       // as far as these nodes are concerned, the saved mark may move up to here
  bool to_relay = false;        // and not to a member
  std::vector<Pair> pairs;      // of further nodes that it relays for
  bool wants_receipt = false;
  MYELIN_FIELDS(reports, synced, to_relay, pairs, wants_receipt)
};

struct ReportReceipt {
  Nanos sent = 0;  // of the asker's own report
  MYELIN_FIELDS(sent)
};

struct Source {
  ModuleId module = 0;
  NodeId node = kNoNode;
  SavedDigest newest;
  SavedDigest compared;  // the last for which the receiver's copy was compared
  Tick kept = 0;         // for a guest: both keepers have every chunk before it
  MYELIN_FIELDS(module, node, newest, compared, kept)
};

// The part of a bulletin that is for one node.
struct Notice {
  NodeId node = 0;
  std::uint64_t incarnation = 0;  // of the newest report that the leader has from it
  std::int64_t serial = 0;
  std::int64_t placement_version = 0;  // likewise
  NodeId relay = kNoNode;              // for its reports; without one they go to the members
  std::vector<Source> sources;         // for each module that it holds, the best other holder to fetch from
  // In place of those, if it was compared with this node for all its modules at the bulletin's saved mark.
  NodeId mirror = kNoNode;
  std::vector<ModuleId> modules;
  std::vector<Digest> digests;
  std::map<ModuleId, Tick> spared;  // see control/repair/spared_past.h
  MYELIN_FIELDS(node, incarnation, serial, placement_version, relay, sources, mirror, modules, digests,
                spared)
  static constexpr std::size_t kFixedFields = 9;
};

// What makes `version` of any placement from `since` on.
struct PlacementChanges {
  std::int64_t since = 0;
  std::int64_t version = 0;
  std::vector<std::pair<std::int64_t, entry::Move>>
      moves;  // each module's last, with the version that made it
  MYELIN_FIELDS(since, version, moves)
};

// The receiver's last report to the sender, for timing the round trip.
struct Echo {
  std::uint64_t incarnation = 0;
  Nanos sent = 0;
  Nanos held = 0;  // by the sender, until this answer
  MYELIN_FIELDS(incarnation, sent, held)
};

// From the leader down the tree, whenever the saved mark, the phase or the placement moves.
struct Bulletin {
  NodeId leader = 0;
  Progress progress;
  PlacementChanges placement;  // since the oldest in a notice
  std::vector<NodeId> members;
  std::vector<Notice> notices;  // for the receiver, and the nodes that it relays for
  // The rest is about the sender, be it the leader or a relay.
  ClockReading reading;
  std::optional<Echo> echo;
  Nanos transit = 0;
  NodeId refiller = kNoNode;  // from the leader, while a keeper may need chunks recomputed
  MYELIN_FIELDS(leader, progress, placement, members, notices, reading, echo, transit, refiller)
};

// From a leader that lacks the run's clock to a node that has it, and back with a reading.
struct ClockProbe {
  std::uint64_t asker = 0;  // tells its process from an earlier one, which had another clock
  Nanos sent = 0;
  std::optional<ClockReading> reading;
  MYELIN_FIELDS(asker, sent, reading)
};

// To a node whose connection has failed, again until it answers.
struct LinkProbe {
  bool is_answer = false;
  MYELIN_FIELDS(is_answer)
};

struct Consensus {
  Bytes message;
  MYELIN_FIELDS(message)
};

// From a member to a silent node, which may have lost its relay, or the run with its disk.
struct Invite {
  bool running = false;
  bool from_leader = false;  // of which the node may not have heard
  MYELIN_FIELDS(running, from_leader)
};

struct SetupRequest {
  MYELIN_FIELDS()
};

// To any node, for a piece of a module's synapse lists, a page of its checkpoint, or a snapshot.
struct FileRequest {
  FileId id;
  bool trickles = false;  // nobody waits for it
  ParcelRequest piece;    // once the file has been offered as a parcel
  MYELIN_FIELDS(id, trickles, piece)
};

struct FileCopy {
  FileId id;
  Bytes file;
  ParcelPiece piece;  // of a large one: see store/transfer.h. With neither, the sender has no good copy
  MYELIN_FIELDS(id, file, piece)
};

// --- Commands.

struct ListPiece {
  std::vector<ModuleId> parts;  // of one module. Each has a file of its own with this record
  std::uint32_t piece = 0;
  Bytes record;
  MYELIN_FIELDS(parts, piece, record)
};

// Makes this the node's current run, unless another is in progress. Also the answer to SetupRequest.
struct Open {
  Bytes setup_file;
  bool founding = false;         // only from the command that creates the run, before any tick
  std::vector<ListPiece> lists;  // from a command: of the modules whose home the node is
  bool founding_again =
      false;         // instead of `founding`, if the node may have had that and lost its disk since
  bool led = false;  // from a node that knows of a leader in this setup's generation
  MYELIN_FIELDS(setup_file, founding, lists, founding_again, led)
};

// To a client, once the setup is on disk or is refused.
struct Opened {
  std::string refusal;
  bool disk_failed = false;  // that is why, so the others may do without this node
  MYELIN_FIELDS(refusal, disk_failed)
};

// To every node, again until Progress::clock differs from `after_clock`. The log's leader then resumes a
// run that is over or halted, once all members vote.
struct Resume {
  std::uint64_t after_clock = 0;
  Tick end = 0;
  // False if the sender has not seen the run over: a run that kept its clock may have been stopped since.
  bool even_if_over = true;
  MYELIN_FIELDS(after_clock, end, even_if_over)
};

// To the members, again until the run is over.
struct Stop {
  std::uint64_t clock = 0;  // so that one that was held up does not stop the run once it has been resumed
  MYELIN_FIELDS(clock)
};

// From a command that is recomputing lost modules, to the members: the run is not to fail for them meanwhile.
struct Restoring {
  // Those that it has put on these nodes' disks. Each such node reads its disk again, once for each serial
  // number, and becomes a holder.
  std::map<ModuleId, NodeId> stored;
  std::uint32_t serial = 0;
  MYELIN_FIELDS(stored, serial)
};

// From a robot in lock-step to the members: a stop must first save the ticks before `to`. The leader sends it
// back, unless it has been told to stop.
struct KeepSteps {
  std::uint64_t clock = 0;
  Tick to = 0;
  Tick ahead = 0;                // as in Progress
  bool reaches_failure = false;  // a step that is ahead of another program waits for Progress::failing
  MYELIN_FIELDS(clock, to, ahead, reaches_failure)
  static constexpr std::size_t kFixedFields = 3;
};

// How Progress::failure begins if a stop could not save them.
inline constexpr const char* kStepsNotSaved = "the stop could not save the steps that had returned";

// From `stop` to every node, which sends it back. A `resume` that began earlier then gives up.
struct CallOff {
  MYELIN_FIELDS()
};

// From a command to every node of a cluster, before it opens any. A node is claimed for one run at a time.
struct Claim {
  std::uint32_t attempt = 0;
  bool takes = true;  // otherwise the command gives the node up, and only asks who has it
  MYELIN_FIELDS(attempt, takes)
};

struct Claimed {
  std::uint32_t attempt = 0;
  RunId rival = 0;      // another run, whose command has the node
  std::string refusal;  // if the node is in another run
  MYELIN_FIELDS(attempt, rival, refusal)
};

// From a client that cannot reach the leader to the other members, who pass it on: let one of them lead.
struct HandOver {
  NodeId leader = 0;
  MYELIN_FIELDS(leader)
};

struct StatusRequest {
  Nanos sent = 0;
  std::int64_t placement_version = -1;
  bool with_health = false;
  bool with_survey = false;  // a node that is in no run then makes one, for a later answer
  std::uint32_t generation = UINT32_MAX;
  std::int64_t notes_from = INT64_MAX;  // an entry of the input log
  // If not 0, the node answers from its disk, as if that many entries of its log were marked as committed.
  std::int64_t adopted = 0;
  std::uint32_t nodes = UINT32_MAX;  // that the asker knows `generation` to have
  bool with_cluster = false;
  MYELIN_FIELDS(sent, placement_version, with_health, with_survey, generation, notes_from, adopted, nodes,
                with_cluster)

  bool lacks_roster_of(const Setup& setup) const {
    return std::pair(setup.generation, setup.own_nodes()) > std::pair(generation, nodes);
  }
};

// What the input log has said of a failure, a recovery or a move.
struct LoggedNote {
  std::int64_t entry = 0;
  Tick saved = 0;
  std::string text;
  MYELIN_FIELDS(entry, saved, text)
};

// Troubles that others act on.
inline constexpr const char* kHearsNoLeader = "it hears no leader";
inline constexpr const char* kHungDisk = "its disk does not answer";

// From any node, as far as it knows.
struct Status {
  enum class Role : std::uint8_t {
    kStranger,  // it does not have this run, or is still opening it: it tells only of its process
    kArchive,   // it has gone on to another run, and serves Read from its disk
    kWorker,
    kLeader,
  };
  Role role = Role::kStranger;
  std::int64_t pid = 0;
  std::string data;
  Nanos request_sent = 0;
  ClockReading reading;
  Progress progress;
  std::optional<Placement> placement;  // if it is newer than the asker's
  std::vector<NodeId> members;
  NodeId leader = kNoNode;
  bool halted = false;  // leader only: every node has restarted, so the run has no clock until a Resume
  std::vector<NodeHealth> health;    // leader only, by node
  std::uint32_t threads = 0;         // for computing
  std::optional<NodeSurvey> survey;  // its last, if asked for
  bool surveying = false;
  ReplicaState replica;           // damage may have put its entries beyond `progress`
  std::string trouble;            // with its own disk
  std::optional<Roster> roster;   // if it is later than the asker's
  bool awaits_order = false;      // a command has taken it out of the run, and may bring it back
  std::vector<LoggedNote> notes;  // the first of those that were asked for
  std::int64_t notes_to = 0;      // it has told all before this entry
  bool saves_steps = false;       // leader only: a stop waits for that
  std::optional<Nanos> since_call_off;
  std::vector<NodeSpec> cluster;  // if asked for: the nodes that this one knows, and has not retired
  DiskUse disk;
  MYELIN_FIELDS(role, pid, data, request_sent, reading, progress, placement, members, leader, halted, health,
                threads, survey, surveying, replica, trouble, roster, awaits_order, notes, notes_to,
                saves_steps, since_call_off, cluster, disk)
};

// About stored runs: see archive/messages.h.
struct Archive {
  Bytes message;
  MYELIN_FIELDS(message)
};

}  // namespace msg

// Sent by position: new kinds go last.
using Message =
    std::variant<msg::Subscribe, msg::Frames, msg::Offers, msg::Answers, msg::Read, msg::Items, msg::Fetch,
                 msg::Shipment, msg::Reports, msg::Bulletin, msg::Consensus, msg::Invite, msg::SetupRequest,
                 msg::Open, msg::Opened, msg::Resume, msg::Stop, msg::StatusRequest, msg::Status,
                 msg::FileRequest, msg::FileCopy, msg::ClockProbe, msg::StatePiece, msg::HoldingsRequest,
                 msg::Holdings, msg::Refound, msg::Dismiss, msg::Ended, msg::Inspect, msg::Inspection,
                 msg::Archive, msg::Ping, msg::LinkProbe, msg::HandOver, msg::ParcelRequest, msg::ParcelPiece,
                 msg::KeepSteps, msg::CallOff, msg::Claim, msg::Claimed, msg::NodeRequest, msg::Occupancy,
                 msg::Recruit, msg::Volunteer, msg::Standing, msg::Departure, msg::RosterRequest, msg::Roster,
                 msg::Restoring, msg::ReportReceipt>;

struct Envelope {
  RunId run = 0;
  Message message;
  std::uint32_t generation = 0;  // of the sender's setup, in what steers a run or carries its ticks
  std::uint32_t nodes = 0;       // of that setup, in what steers a run
  static constexpr std::size_t kFixedFields = 3;
  MYELIN_FIELDS(run, message, generation, nodes)
};

Bytes encode_envelope(const Envelope& envelope);

// A byte can stand for a whole struct, so the length of a message does not bound what it costs to decode and
// answer. These limit the elements of all its arrays together. Samples and spikes travel as bytes.
inline constexpr std::size_t kMaxValues = std::size_t{1} << 24;
inline constexpr std::size_t kMaxClientValues = std::size_t{1} << 17;
Envelope decode_envelope(ByteView bytes, std::size_t most_values = kMaxValues);  // throws DecodeError

msg::Fingerprint fingerprint(std::span<const float> values);
msg::Fingerprint fingerprint_of(const PackedFloats& values);
// What an intervention's key, and a snapshot before store format 4, have of it. Never below 2.
constexpr std::uint32_t stored_half(msg::Fingerprint whole) { return static_cast<std::uint32_t>(whole); }
// `known` is a fingerprint, or its stored half.
constexpr bool is_same_sample(msg::Fingerprint known, msg::Fingerprint offered) {
  return known == offered || known == stored_half(offered);
}
// Saying that a tick has no sample is not the same as a sample without events.
inline constexpr msg::Fingerprint kFingerprintOfNothing = 0;
inline msg::Fingerprint fingerprint_of(const msg::Offer& offer) {
  return offer.kind == msg::Offer::Kind::kNothing ? kFingerprintOfNothing
                                                  : fingerprint_of(offer.sample.values);
}

}  // namespace myelin
