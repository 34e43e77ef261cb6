#include "node/record_server.h"

#include <algorithm>
#include <utility>

#include "store/chunks.h"

namespace myelin {
namespace {

constexpr std::size_t kMaxReady = 16'384;
constexpr std::size_t kMaxReaderBacklog = 4 << 20;
constexpr Nanos kReaderBacklogWait = 2 * kMillisecond;
// In bytes, so that readers cannot keep the node from its ticks.
constexpr std::size_t kCostOfOnePoll = 64 << 10;
constexpr std::size_t kCostOfAnAnswer = 2 << 10;
constexpr Nanos kRestForEachByte = 2;

}  // namespace

RecordServer::RecordServer(RunContext& context, InputLogMember& member, std::map<ModuleId, Copy>& copies,
                           const StoredRuns& stored)
    : context_(context), member_(member), copies_(copies), stored_(stored) {}

msg::Items RecordServer::empty_answer(const msg::Read& read) const {
  const Progress& progress = context_.progress;
  const bool of_log = read.stream == kLogStream;
  return {.stream = read.stream,
          .from = read.from,
          .limit = std::max(of_log ? member_.entries() : progress.saved, read.known.tick),
          .over = progress.over() && (!of_log || member_.entries() == progress.entries),
          .generation = context_.run->generation,
          .recorded = progress.recorded()};
}

bool RecordServer::answerable(const msg::Read& read) const {
  const msg::Items answer = empty_answer(read);
  return read.from < answer.limit || answer.over;
}

void RecordServer::receive(Peer from, const msg::Read& read) {
  Reader& reader = readers_[from];
  const auto same = [&](const msg::Read& other) {
    return other.stream == read.stream && other.from == read.from;
  };
  if (!answerable(read)) {
    reader.waiting[read.stream] = read.from;
  } else if (reader.ready.size() < kMaxReady && std::ranges::none_of(reader.ready, same)) {
    reader.ready.push_back(read);
  }
}

void RecordServer::poll() {
  serve_readers();
  context_.wake_at(archive_.poll());
}

void RecordServer::serve_readers() {
  const std::tuple marks(context_.progress.saved, member_.entries(), context_.progress.phase);
  if (std::exchange(marks_, marks) != marks) {
    for (auto& [peer, reader] : readers_) {
      std::erase_if(reader.waiting, [&, &ready = reader.ready](const auto& waiting) {
        const msg::Read read{waiting.first, waiting.second};
        if (answerable(read)) ready.push_back(read);
        return answerable(read);
      });
    }
  }
  const auto has_work = [](const auto& reader) {
    return !reader.second.ready.empty() && !reader.second.on_disk;
  };
  if (std::ranges::none_of(readers_, has_work) || !context_.reached(rest_until_)) return;

  // Every reader wants every block as soon as it is saved. They take turns, with the node's ticks in between.
  cost_ = 0;
  for (std::size_t passed = 0; passed < readers_.size() && cost_ < kCostOfOnePoll; ++passed) {
    auto next = readers_.upper_bound(turn_);
    auto& entry = next == readers_.end() ? *readers_.begin() : *next;
    auto& [peer, reader] = entry;
    turn_ = peer;
    if (!has_work(entry) || context_.backlog(peer, Channel::kPast) > kMaxReaderBacklog) continue;
    for (; has_work(entry) && cost_ < kCostOfOnePoll; reader.ready.pop_front())
      answer(peer, reader, reader.ready.front());
  }
  const bool keeps_time = context_.run->options.paced && context_.running();
  if (keeps_time) rest_until_ = context_.now + static_cast<Nanos>(cost_) * kRestForEachByte;
  if (std::ranges::any_of(readers_, has_work))
    context_.wake_at(cost_ == 0 ? context_.now + kReaderBacklogWait : std::max(rest_until_, context_.now));
}

void RecordServer::answer(Peer peer, Reader& reader, const msg::Read& read) {
  msg::Items answer = empty_answer(read);
  cost_ += kCostOfAnAnswer;
  if (reader.leaving.has({read.stream, read.from}, context_.backlog(peer, Channel::kPast))) return;
  if (read.from >= answer.limit) return context_.send(peer, std::move(answer), Channel::kPast);
  const bool chunk_is_saved = round_down(read.from, kChunkPositions) + kChunkPositions <= answer.limit;
  std::optional<std::vector<Bytes>> items;
  if (read.stream == kLogStream) {
    items = member_.recent_items(read.from);
  } else if (const auto copy = copies_.find(read.stream); copy != copies_.end()) {
    if (auto blocks = copy->second.recent_blocks(read.from, read.known)) {
      // The asker turns to another holder, but must not conclude that these ticks are lost.
      answer.limit = blocks->empty() ? copy->second.confirmed().tick
                                     : limit_of_items(context_.run->options, answer.limit,
                                                      copy->second.served_until(read.from, read.known));
      if (!blocks->empty() && is_spilled(blocks->front())) {
        reader.on_disk = true;
        return answer_from_log(peer, std::move(answer), std::move(*blocks));
      }
      items = items_of(*blocks);
    }
  }
  if (!items || (items->empty() && (chunk_is_saved || at_rest()))) {
    reader.on_disk = true;
    return answer_from_disk(peer, read, std::move(answer), !items);
  }
  answer.items = std::move(*items);
  for (const Bytes& item : answer.items) cost_ += item.size();
  context_.send(peer, std::move(answer), Channel::kPast);
}

void RecordServer::answer_from_log(Peer peer, msg::Items none, std::vector<BlockPtr> blocks) {
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [blocks = std::move(blocks)](Files& files) { return items_of(blocks, &files); },
      [this, peer, none = std::move(none)](std::vector<Bytes> items, const std::string& error) {
        if (const auto asker = readers_.find(peer); asker != readers_.end()) asker->second.on_disk = false;
        msg::Items answer = none;
        answer.items = std::move(items);
        answer.error = error;
        context_.send(peer, std::move(answer), Channel::kPast);
      });
}

// `none` is the answer if the disk has nothing either, which is damage if a chunk is `expected`.
void RecordServer::answer_from_disk(Peer peer, const msg::Read& read, msg::Items none, bool expected) {
  const RunId run = context_.run->id;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run, answer = empty_answer(read),
       read_logs = at_rest() && is_client(peer) ? stored_.reading(run, read) : nullptr](Files& files) {
        msg::Items stored = answer;
        std::string error;
        try {
          stored.items = read_chunk(files, run, answer.stream, answer.from, kAnswerBytesOverNetwork);
        } catch (const DiskError& failure) {
          error = failure.what();
        }
        if (stored.items.empty() && read_logs) {
          msg::Items logged = read_logs(files);
          stored.items = std::move(logged.items);
          stored.limit = std::min(stored.limit, logged.limit);
          if (error.empty()) error = std::move(logged.error);
        }
        if (stored.items.empty() && !error.empty()) throw DiskError(error);
        return stored.items.empty() ? Bytes{} : encode_envelope({run, std::move(stored)});
      },
      [this, peer, none = std::move(none), expected,
       may_vouch = !is_client(peer) && read.purpose == msg::Read::Purpose::kUsual](Bytes message,
                                                                                   const std::string& error) {
        if (const auto asker = readers_.find(peer); asker != readers_.end()) asker->second.on_disk = false;
        msg::Items answer = none;
        answer.error = error;
        if (!context_.run->options.archive.empty() && may_be_archived(answer))
          return answer_from_archive(peer, std::move(answer), std::move(message), expected, may_vouch);
        conclude(peer, std::move(answer), std::move(message), expected);
      });
}

// Whether it may tell that holder to do without a chunk of which it has a good copy itself.
bool RecordServer::keeps_for(Peer holder, const msg::Items& chunk) const {
  const std::vector<NodeId> staying = context_.placement.staying(chunk.stream);
  const std::vector<NodeSpec>& nodes = context_.run->nodes;
  return std::ranges::count(staying, holder) > 0 && std::ranges::count(staying, context_.self) > 0 &&
         !context_.progress.is_draining(context_.self) &&
         outranks(nodes[context_.self].name, nodes[holder].name, chunk.stream, chunk.from);
}

// The reader's other streams do not wait for this.
void RecordServer::answer_from_archive(Peer peer, msg::Items none, Bytes own_copy, bool expected,
                                       bool may_vouch) {
  const bool vouches =
      may_vouch && none.from % kChunkTicks == 0 &&
      (context_.run->options.archive_replicated || (!own_copy.empty() && keeps_for(peer, none)));
  if (!vouches && !own_copy.empty()) return conclude(peer, std::move(none), std::move(own_copy), expected);
  archive_.read(
      peer, ArchivePlace::of(*context_.run), none, vouches,
      [this, peer, none, own_copy = std::move(own_copy), expected](Bytes message, const std::string& error) {
        msg::Items answer = none;
        if (answer.error.empty()) answer.error = error;
        if (message.empty()) message = own_copy;
        conclude(peer, std::move(answer), std::move(message), expected && error.empty());
      });
}

void RecordServer::conclude(Peer peer, msg::Items none, Bytes message, bool expected) {
  if (!message.empty()) {
    // A client's streams may each have asked for it.
    if (const auto asker = readers_.find(peer); asker != readers_.end() && !is_client(peer))
      asker->second.leaving.add({none.stream, none.from}, message.size());
    return context_.send_encoded(peer, std::move(message), Channel::kPast);
  }
  if (expected) doubt(none);
  // A member that has restarted may yet learn that these entries are committed.
  if (none.stream == kLogStream) none.limit = member_.entries();
  const auto copy = copies_.find(none.stream);
  if (copy != copies_.end() && copy->second.awaits_refill(none.from)) none.refill = Refill::kUnderWay;
  context_.send(peer, std::move(none), Channel::kPast);
}

void RecordServer::doubt(const msg::Items& answer) {
  if (answer.stream == kLogStream) return member_.doubt(answer.from);
  const auto copy = copies_.find(answer.stream);
  if (copy != copies_.end() && answer.from >= kept_from(context_.run->options, context_.progress.saved))
    copy->second.doubt(answer.from);
}

}  // namespace myelin
