#include "archive/fetcher.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "archive/admission.h"
#include "archive/repair_units.h"
#include "store/layout.h"

namespace myelin::archive {
namespace {

constexpr std::size_t kMostOrders = 64;
constexpr std::size_t kMostChunksAtOnce = 256;
constexpr Nanos kAskAgain = 250 * kMillisecond;
constexpr Nanos kLongestWait = 2 * kSecond;
constexpr unsigned kMostUnansweredFetches = 12;
constexpr Nanos kDistrustDisk = 10 * kSecond;

bool is_plain_chunk(const RepairUnit& unit) { return unit.kind == RepairUnit::Kind::kChunk && !unit.scraps; }

// A snapshot that lacks a page may be ordered again, from a disk that has a whole one.
bool is_needless(const Inventory& inventory, const RepairUnit& unit) {
  return unit.kind == RepairUnit::Kind::kSnapshot
             ? inventory.holding(unit.stream).has_whole_snapshot(unit.position)
             : inventory.holds(unit);
}

}  // namespace

void Fetcher::receive(RunId run, Order order) {
  if (orders_.size() < kMostOrders || orders_.contains(run)) orders_[run] = std::move(order);
}

bool Fetcher::called_off() const { return index_.deleted(run_) || context_.open.is_live(run_); }

void Fetcher::poll() {
  if (download_) {
    constexpr std::size_t kWindowBesideARun = kLeastPartRoom / kParcelPieceBytes;
    const std::size_t window =
        source_is_busy_ || context_.open.live ? kWindowBesideARun : kWidestParcelWindow;
    for (const msg::ParcelRequest& piece : download_->requests(context_.now, window))
      context_.send(source_, run_, PartRequest{transfers_.front().unit, piece});
    ask_at_ = std::max(ask_at_, context_.now - download_->silence(context_.now) + patience());
    if (called_off()) next();
  }
  if (step_ == Step::kAsking && context_.reached(ask_at_))
    unanswered_ < kMostUnansweredFetches ? ask() : give_up_on_source();
  while (step_ == Step::kIdle && !orders_.empty()) {
    const auto after = orders_.upper_bound(run_);
    auto order = orders_.extract(after == orders_.end() ? orders_.begin() : after);
    run_ = order.key();
    transfers_.clear();
    later_ = {order.mapped().transfers.begin(), order.mapped().transfers.end()};
    tidy_ = order.mapped().tidy;
    admission_ = order.mapped().admission;
    if (!called_off()) look();
  }
}

// The coordinator went by what this node saw a while ago.
void Fetcher::look() {
  step_ = Step::kOnDisk;
  index_.look(run_, [this](const Inventory& inventory) {
    std::erase_if(transfers_,
                  [&](const Transfer& transfer) { return is_needless(inventory, transfer.unit); });
    seen_ = inventory;
    unseen_ = false;
    next();
  });
}

void Fetcher::unroll() {
  while (!later_.empty() && transfers_.size() < kMostChunksAtOnce) {
    Transfer& row = later_.front();
    if (!is_needless(seen_, row.unit)) transfers_.push_back({row.source, row.unit});
    if (row.count-- > 1) {
      row.unit = row.unit_at(1);
    } else {
      later_.pop_front();
    }
  }
}

void Fetcher::next() {
  download_.reset();
  unroll();
  // The source reads the next chunks while this disk takes the last ones.
  const bool overlaps =
      write_error_.empty() && !called_off() && !transfers_.empty() && is_plain_chunk(transfers_.front().unit);
  step_ = writes_ > (overlaps ? 1 : 0) ? Step::kWriting : Step::kIdle;
  if (step_ == Step::kWriting) return;
  if (!write_error_.empty()) return fail(std::exchange(write_error_, {}));
  if (called_off()) return;
  if (transfers_.empty() && unseen_) return look();
  if (transfers_.empty() && admission_.inventory != 0 && admission_.inventory == version_of(seen_))
    return admit_log();
  if (transfers_.empty()) return tidy_ != 0 && tidy_ == version_of(seen_) ? tidy_up() : void();
  const auto source = std::ranges::find(context_.peers, transfers_.front().source, &Machine::name);
  if (source == context_.peers.end()) return give_up_on_source();
  source_ = source - context_.peers.begin();
  unanswered_ = 0;
  began_ = context_.now;
  step_ = Step::kAsking;
  ask();
}

// Those that can come with the first transfer.
std::vector<RepairUnit> Fetcher::next_chunks() const {
  const auto can_share = [&](const Transfer& transfer) {
    return is_plain_chunk(transfer.unit) && transfer.source == transfers_.front().source;
  };
  std::vector<RepairUnit> chunks;
  if (download_ || !can_share(transfers_.front())) return chunks;
  const std::size_t most =
      std::min(transfers_.size(), context_.open.live ? kMostChunksAtOnce / 4 : kMostChunksAtOnce);
  for (std::size_t index = 1; index < most && can_share(transfers_[index]); ++index)
    chunks.push_back(transfers_[index].unit);
  return chunks;
}

// On a slow link each repeat would bring the part again, and put the next one off for longer.
Nanos Fetcher::patience() const { return std::clamp(2 * part_time_, kAskAgain, kLongestWait); }

void Fetcher::ask() {
  unanswered_++ == 0 ? void(waits_since_ = context_.now) : void(room_ = kLeastPartRoom);
  context_.reached(ask_at_ = context_.now + patience());
  context_.send(
      source_, run_,
      PartRequest{transfers_.front().unit, {}, next_chunks(), context_.open.live ? kLeastPartRoom : room_});
}

void Fetcher::give_up_on_source() {
  part_time_ = 0;
  const std::string source = transfers_.front().source;
  for (std::deque<Transfer>* queue : {&transfers_, &later_})
    std::erase_if(*queue, [&](const Transfer& transfer) { return transfer.source == source; });
  tidy_ = 0;  // what did not come might have mended the damage
  next();
}

void Fetcher::receive(Peer from, RunId run, Part& part) {
  if (step_ != Step::kAsking || from != source_ || run != run_ ||
      part.request.unit != transfers_.front().unit)
    return;
  unanswered_ = 0;
  if (part.state == Part::State::kWait) return;
  if (part.state == Part::State::kHere && !called_off()) return take_files(part);
  if (part.state == Part::State::kInPieces && !called_off()) return take_piece(part);
  transfers_.pop_front();
  tidy_ = 0;
  next();
}

void Fetcher::take_piece(const Part& part) {
  const msg::ParcelName name = part.piece.parcel;
  MYELIN_WELL_FORMED(name.size > 0);
  source_is_busy_ = part.beside_a_run;
  if (download_ && download_->name() == name) return download_->receive(part.piece, context_.now);
  if (!is_notice(part.piece)) return;
  const RepairUnit unit = transfers_.front().unit;
  const auto arrived = [this, unit, name](const std::shared_ptr<TemporaryFile>& file,
                                          const std::string& error) {
    transfers_.pop_front();
    note_speed(name.size);
    if (!file) {
      write_error_ = error;
      return next();
    }
    write(unit,
          [run = run_, unit, file, name](Files& files) { install(files, run, unit, *file, name.digest); });
  };
  download_.emplace(name, neighbour_of(run_, unit), context_.disk_queue(), arrived);
}

// Only a fast link gets large parts, since a lost connection takes the whole part with it.
void Fetcher::note_speed(std::size_t bytes) {
  const auto in_time =
      static_cast<Nanos>(bytes) * (kAskAgain / 2) / std::max(context_.now - began_, kMillisecond);
  room_ = std::clamp<Nanos>(in_time, kLeastPartRoom, kMostPartRoom);
}

void Fetcher::take_files(Part& part) {
  part_time_ = context_.now - waits_since_;
  std::size_t bytes = 0;
  for (const Bytes& file : part.files) bytes += file.size();
  note_speed(bytes);
  std::vector<RepairUnit> units = next_chunks();
  MYELIN_WELL_FORMED(part.files.size() == part.request.next_chunks.size() + 1);
  // The part may answer a request of an earlier order.
  units.resize(std::min(units.size(), part.request.next_chunks.size()));
  if (part.request.next_chunks != units) part.files.resize(1);
  units.insert(units.begin(), transfers_.front().unit);
  transfers_.erase(transfers_.begin(), transfers_.begin() + std::ssize(part.files));
  write(units.front(), [run = run_, units, contents = std::move(part.files)](Files& files) {
    contents.size() == 1 ? install(files, run, units.front(), contents.front())
                         : install_chunks(files, run, units, contents);
  });
}

void Fetcher::write(const RepairUnit& unit, std::function<void(Files&)> work) {
  // A later setup cuts the logs that the node has open.
  const bool supersedes = unit.kind == RepairUnit::Kind::kSetup &&
                          (seen_.setup >= 0 || seen_.bytes > 0 || !seen_.problems.empty());
  if (called_off()) return next();
  if (supersedes) hooks_.leave(run_);
  ++writes_;
  context_.on_disk(
      [run = run_, work = std::move(work)](Files& files) {
        if (!files.exists(layout::tombstone(run))) work(files);
        return true;
      },
      [this, unit, streamed = download_.has_value()](bool /*stored*/, const std::string& error) {
        if (streamed) context_.skip_rest();
        written(unit, error);
      },
      supersedes ? DiskLane::kArchive : DiskLane::kUpkeep);
  download_.reset();
  step_ = Step::kWriting;
  if (is_plain_chunk(unit)) next();
}

void Fetcher::written(const RepairUnit& unit, const std::string& error) {
  --writes_;
  unseen_ = true;
  if (!error.empty()) write_error_ = error;
  if (error.empty() && !unit.is_immutable()) hooks_.repaired(run_);
  if (step_ != Step::kWriting) return;
  // With these, the disk may turn out to have the rest.
  const bool described = error.empty() && !transfers_.empty() && unit.kind <= RepairUnit::Kind::kOutcome &&
                         transfers_.front().unit.kind > RepairUnit::Kind::kOutcome;
  described ? look() : next();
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
  later_.clear();
  tidy_ = 0;
  look();
}

}  // namespace myelin::archive
