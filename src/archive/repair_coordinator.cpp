#include "archive/repair_coordinator.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/hash.h"
#include "store/layout.h"

namespace myelin::archive {
namespace {

constexpr Nanos kRoundTime = kSecond;
// Counted in calls and not in time, so that a coordinator that was paused blames nobody.
constexpr unsigned kMostUnanswered = 4;
constexpr Nanos kOrderAgain = 3 * kSecond;
constexpr Nanos kSweepGap = 2 * kMillisecond;

const Listing* find(const Catalog& catalog, RunId run) {
  const auto& runs = catalog.contents->runs;
  const auto found = std::ranges::lower_bound(runs, run, {}, &Listing::run);
  return found != runs.end() && found->run == run ? &*found : nullptr;
}

}  // namespace

RepairCoordinator::RepairCoordinator(Context& context) : context_(context) { start_over(); }

void RepairCoordinator::start_over() {
  calls_ = 0;
  contacts_.clear();
  review_.reset();
  verdicts_.clear();
  context_.wake = INT64_MIN;
  by_name_.resize(context_.peers.size());
  std::iota(by_name_.begin(), by_name_.end(), 0);
  std::ranges::sort(by_name_, {}, [&](Peer peer) -> const std::string& { return context_.peers[peer].name; });
  rank_ = std::ranges::find(by_name_, context_.self) - by_name_.begin();
}

bool RepairCoordinator::Contact::present() const { return unanswered <= kMostUnanswered; }

// Nodes take over in turn, so that they do not all call each other at once.
Nanos RepairCoordinator::patience() const {
  return rank_ == 0 ? 0 : 2 * kRoundTime + static_cast<Nanos>(rank_) * kRoundTime / 10;
}

void RepairCoordinator::heard(Peer coordinator) {
  if (context_.peers[coordinator].name < context_.peers[context_.self].name)
    takes_over_at_ = context_.now + patience();
}

void RepairCoordinator::receive(Peer from, Catalog catalog) {
  if (contacts_.empty()) return;
  if (catalog.contents) deleted_.insert(catalog.contents->deleted.begin(), catalog.contents->deleted.end());
  if (!update(contacts_[from].catalog, std::move(catalog))) return;
  contacts_[from].unanswered = 0;
  spread_deletions(from);
}

void RepairCoordinator::spread_deletions(Peer to) {
  constexpr std::size_t kMostAtOnce = 64;
  const std::vector<RunId>& known = contacts_[to].catalog->contents->deleted;
  if (known.size() == deleted_.size()) return;
  std::vector<RunId> unknown;
  std::ranges::set_difference(deleted_, known, std::back_inserter(unknown));
  // First those that it still holds.
  std::ranges::stable_partition(unknown,
                                [&](RunId run) { return find(*contacts_[to].catalog, run) != nullptr; });
  unknown.resize(std::min(unknown.size(), kMostAtOnce));
  for (const RunId run : unknown) context_.send(to, run, Delete{});
}

// One at a time, so that the answers of a large cluster do not come at once. The next nodes to take over
// come first, so their patience runs out in that order too.
void RepairCoordinator::call_next() {
  const Peer peer = by_name_[(rank_ + calls_++) % by_name_.size()];
  Contact& contact = contacts_[peer];
  if (contact.present()) ++contact.unanswered;
  context_.send(peer, 0, CatalogRequest{contact.catalog ? contact.catalog->version : 0});
  call_at_ = context_.now + kRoundTime / std::ssize(contacts_);
  sweep_due_ |= calls_ % by_name_.size() == 0;
}

RunId RepairCoordinator::next_run() const {
  RunId next = 0;
  for (const Contact& contact : contacts_) {
    if (!contact.present() || !contact.catalog) continue;
    const auto& runs = contact.catalog->contents->runs;
    const auto after = std::ranges::upper_bound(runs, swept_, {}, &Listing::run);
    if (after != runs.end() && (next == 0 || after->run < next)) next = after->run;
  }
  return next;
}

// Changes with anything that an assessment depends on. Nothing while the run cannot be judged.
std::optional<Digest> RepairCoordinator::state_of(RunId run) const {
  std::vector<Digest> state;
  for (const Contact& contact : contacts_) {
    state.push_back(contact.present() ? 1 : 0);
    if (!contact.present()) continue;
    if (!contact.catalog) return std::nullopt;
    const Catalog& catalog = *contact.catalog;
    const Listing* listing = find(catalog, run);
    const bool open = catalog.open.run == run;
    if (catalog.open.is_live(run) || (listing != nullptr && listing->inventory == 0)) return std::nullopt;
    state.insert(state.end(),
                 {listing != nullptr ? listing->inventory : 0, open, catalog.writable, catalog.draining});
  }
  return hash(bytes_of(state));
}

void RepairCoordinator::consider(RunId run) {
  if (deleted_.contains(run)) return void(verdicts_.erase(run));
  const std::optional<Digest> state = state_of(run);
  const auto verdict = verdicts_.find(run);
  if (!state ||
      (verdict != verdicts_.end() && verdict->second.state == *state && context_.now < verdict->second.until))
    return;
  review_ = {.run = run, .state = *state, .until = context_.now + kRoundTime};
  for (Peer peer = 0; peer < contacts_.size(); ++peer) {
    if (!contacts_[peer].present()) continue;
    review_->inventories[peer];
    if (find(*contacts_[peer].catalog, run) == nullptr) continue;
    review_->awaited.insert(peer);
    context_.send(peer, run, InventoryRequest{});
  }
}

void RepairCoordinator::receive(Peer from, RunId run, InventoryAnswer answer) {
  if (!review_ || review_->run != run || review_->awaited.erase(from) == 0) return;
  review_->inventories[from] = std::move(answer.inventory);
  if (review_->awaited.empty()) conclude();
}

// Off the node's thread, since a long run has millions of units.
void RepairCoordinator::conclude() {
  const RunId run = review_->run;
  std::vector<std::pair<Disk, Bytes>> answers;
  for (auto& [peer, inventory] : review_->inventories) {
    const Catalog& catalog = *contacts_[peer].catalog;
    answers.emplace_back(
        Disk{context_.peers[peer], catalog.writable, catalog.open.run == run, {}, catalog.draining},
        std::move(inventory));
  }
  std::vector<std::string> silent;
  for (Peer peer = 0; peer < contacts_.size(); ++peer) {
    if (!review_->inventories.contains(peer) && !context_.peers[peer].retired)
      silent.push_back(context_.peers[peer].name);
  }
  review_->until = kNever;
  context_.on_disk(
      [run, silent, answers = std::move(answers)](Files& /*files*/) {
        std::vector<Disk> disks;
        for (const auto& [disk, bytes] : answers)
          disks.emplace_back(disk).inventory = decode_inventory(bytes);
        return assess(run, disks, silent);
      },
      [this, run](Assessment assessment, const std::string& /*error*/) {
        if (review_ && review_->run == run) give_orders(run, std::move(assessment));
      });
}

void RepairCoordinator::give_orders(RunId run, Assessment assessment) {
  Verdict& verdict = verdicts_[run];
  if (!assessment.unfinished && assessment.copies < 2 && verdict.state != review_->state) {
    spdlog::warn("run {} has {}", layout::run_folder(run), assessment.verdict());
  }
  verdict = {review_->state, assessment.orders.empty() ? kNever : context_.now + kOrderAgain};
  review_.reset();
  for (auto& [name, order] : assessment.orders) {
    const auto peer = std::ranges::find(context_.peers, name, &Machine::name);
    context_.send(peer - context_.peers.begin(), run, std::move(order));
  }
}

void RepairCoordinator::poll(bool has_anything) {
  // Patience counts only while this node could have taken over. Otherwise all would do so together, after
  // their first run or a pause.
  const bool was_paused = contacts_.empty() && context_.now - kRoundTime / 2 > takes_over_at_;
  if (!has_anything) {
    takes_over_at_ = kNever;
  } else if (takes_over_at_ == kNever || was_paused) {
    takes_over_at_ = context_.now + patience();
  }
  if (!context_.reached(takes_over_at_)) {
    calls_ = 0;
    contacts_.clear();
    review_.reset();
    return;
  }
  contacts_.resize(context_.peers.size());
  while (context_.reached(call_at_)) call_next();
  if (review_ && context_.reached(review_->until)) review_.reset();
  if (review_ || (swept_ == 0 && !sweep_due_) || !context_.reached(sweep_at_)) return;

  // One run at a time, with the node's ticks in between.
  if (swept_ == 0) sweep_due_ = false;
  swept_ = next_run();
  if (swept_ != 0) consider(swept_);
  context_.reached(sweep_at_ = context_.now + kSweepGap);
}

}  // namespace myelin::archive
