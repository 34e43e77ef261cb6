#include "archive/fetcher.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "archive/admission.h"
#include "archive/repair_units.h"
#include "base/hash.h"
#include "store/layout.h"

namespace myelin::archive {
namespace {

constexpr std::size_t kMostOrders = 64;
constexpr std::size_t kMostChunksAtOnce = 64;
constexpr Nanos kAskAgain = 250 * kMillisecond;
constexpr Nanos kLongestWait = 2 * kSecond;
constexpr unsigned kMostUnansweredFetches = 12;
constexpr Nanos kDistrustDisk = 10 * kSecond;

// A unit is in memory whole. A small one is always worth a try.
bool fits(std::size_t bytes, std::int64_t memory_limit) {
  constexpr std::size_t kProcessBytes = 24 << 20;
  return memory_limit == 0 || bytes <= kProcessBytes ||
         std::cmp_less_equal(bytes + kProcessBytes, memory_limit);
}

}  // namespace

void Fetcher::receive(RunId run, Order order) {
  if (orders_.size() < kMostOrders || orders_.contains(run)) orders_[run] = std::move(order);
}

bool Fetcher::called_off() const { return index_.deleted(run_) || context_.open.is_live(run_); }

void Fetcher::poll() {
  if (step_ == Step::kAsking && context_.reached(ask_at_))
    unanswered_ < kMostUnansweredFetches ? ask() : give_up_on_source();
  while (step_ == Step::kIdle && !orders_.empty()) {
    const auto after = orders_.upper_bound(run_);
    auto order = orders_.extract(after == orders_.end() ? orders_.begin() : after);
    run_ = order.key();
    transfers_ = {order.mapped().transfers.begin(), order.mapped().transfers.end()};
    tidy_ = order.mapped().tidy;
    admission_ = order.mapped().admission;
    if (!called_off()) look();
  }
}

// The coordinator went by what this node saw a while ago.
void Fetcher::look() {
  step_ = Step::kOnDisk;
  index_.look(run_, [this](const Inventory& inventory) {
    std::erase_if(transfers_, [&](const Transfer& transfer) { return inventory.holds(transfer.unit); });
    seen_ = inventory;
    unseen_ = false;
    next();
  });
}

void Fetcher::next() {
  step_ = Step::kIdle;
  file_ = {};
  if (called_off()) return;
  if (transfers_.empty() && unseen_) return look();
  if (transfers_.empty() && admission_.inventory != 0 && admission_.inventory == version_of(seen_))
    return admit_log();
  if (transfers_.empty()) return tidy_ != 0 && tidy_ == version_of(seen_) ? tidy_up() : void();
  const auto source = std::ranges::find(context_.peers, transfers_.front().source, &Machine::name);
  if (source == context_.peers.end()) return give_up_on_source();
  source_ = source - context_.peers.begin();
  unanswered_ = 0;
  step_ = Step::kAsking;
  ask();
}

// Those that can come with the first transfer.
std::vector<RepairUnit> Fetcher::next_chunks() const {
  const auto can_share = [&](const Transfer& transfer) {
    return transfer.unit.kind == RepairUnit::Kind::kChunk && !transfer.unit.scraps &&
           transfer.source == transfers_.front().source;
  };
  std::vector<RepairUnit> chunks;
  if (!file_.empty() || !can_share(transfers_.front())) return chunks;
  const std::size_t most = std::min(transfers_.size(), kMostChunksAtOnce);
  for (std::size_t index = 1; index < most && can_share(transfers_[index]); ++index)
    chunks.push_back(transfers_[index].unit);
  return chunks;
}

void Fetcher::ask() {
  if (unanswered_++ == 0) waits_since_ = context_.now;
  // On a slow link each repeat would bring the part again, and put the next one off for longer.
  context_.reached(ask_at_ = context_.now + std::clamp(2 * part_time_, kAskAgain, kLongestWait));
  context_.send(source_, run_, PartRequest{transfers_.front().unit, file_.size(), next_chunks()});
}

void Fetcher::give_up_on_source() {
  part_time_ = 0;
  const std::string source = transfers_.front().source;
  std::erase_if(transfers_, [&](const Transfer& transfer) { return transfer.source == source; });
  tidy_ = 0;  // what did not come might have mended the damage
  next();
}

void Fetcher::receive(Peer from, RunId run, const Part& part) {
  if (step_ != Step::kAsking || from != source_ || run != run_ ||
      part.request.unit != transfers_.front().unit || part.request.offset != file_.size())
    return;
  unanswered_ = 0;
  if (part.state == Part::State::kWait) return;
  if (part.state != Part::State::kHere || called_off()) {
    transfers_.pop_front();
    tidy_ = 0;
    return next();
  }
  MYELIN_WELL_FORMED(!part.bytes.empty() && part.size <= UINT32_MAX);
  // As with a full disk, the repair turns to another node.
  if (!fits(part.size, context_.host.memory_limit()))
    return fail(fmt::format("this node lacks the memory to copy {} MB of it at once", part.size / 1'000'000));
  part_time_ = context_.now - waits_since_;
  file_.reserve(part.size);
  append(file_, part.bytes);
  file_.size() < part.size ? ask() : store(part);
}

void Fetcher::store(const Part& last) {
  step_ = Step::kOnDisk;
  const RepairUnit unit = transfers_.front().unit;
  const auto contents = std::make_shared<std::vector<Bytes>>();
  contents->push_back(std::exchange(file_, {}));
  std::vector<RepairUnit> units = next_chunks();
  // The part may answer a request of an earlier order.
  if (last.request.next_chunks == units && last.next_chunks.size() <= units.size())
    std::ranges::copy(last.next_chunks, std::back_inserter(*contents));
  units.insert(units.begin(), unit);
  transfers_.erase(transfers_.begin(), transfers_.begin() + std::ssize(*contents));
  // A later setup cuts the logs that the node has open.
  const bool supersedes = unit.kind == RepairUnit::Kind::kSetup && seen_.setup >= 0;
  if (supersedes) hooks_.leave(run_);
  context_.on_disk(
      [run = run_, units, digest = last.digest, contents](Files& files) {
        // The source may have packed it anew between two parts.
        if (hash(contents->front()) != digest || files.exists(layout::tombstone(run))) return true;
        contents->size() == 1 ? install(files, run, units.front(), contents->front())
                              : install_chunks(files, run, units, *contents);
        return true;
      },
      [this, unit](bool stored, const std::string& error) {
        unseen_ = true;
        if (!stored) return fail(error);
        if (!unit.is_immutable()) hooks_.repaired(run_);
        // With these, the disk may turn out to have the rest.
        const bool described = !transfers_.empty() && unit.kind <= RepairUnit::Kind::kOutcome &&
                               transfers_.front().unit.kind > RepairUnit::Kind::kOutcome;
        described ? look() : next();
      },
      supersedes ? DiskLane::kArchive : DiskLane::kUpkeep);
}

// On the lane that opens runs, so that the node cannot be back in this one before it is done.
void Fetcher::tidy_up() {
  step_ = Step::kOnDisk;
  tidy_ = 0;
  if (seen_.module_log_damaged || seen_.input_log_damaged) hooks_.leave(run_);
  context_.on_disk(
      [run = run_, seen = seen_](Files& files) {
        tidy(files, run, seen);
        return true;
      },
      [this](bool done, const std::string& error) { done ? look() : fail(error); }, DiskLane::kArchive);
}

// On that lane too.
void Fetcher::admit_log() {
  step_ = Step::kOnDisk;
  hooks_.leave(run_);
  context_.on_disk(
      [run = run_, seen = seen_, admission = std::exchange(admission_, {})](Files& files) {
        admit(files, run, seen, admission);
        return true;
      },
      [this](bool done, const std::string& error) {
        hooks_.repaired(run_);
        done ? look() : fail(error);
      },
      DiskLane::kArchive);
}

void Fetcher::fail(const std::string& error) {
  spdlog::error("run {} cannot be repaired here: {}", layout::run_folder(run_), error);
  unwritable_until_ = context_.now + kDistrustDisk;
  transfers_.clear();
  tidy_ = 0;
  look();
}

}  // namespace myelin::archive
