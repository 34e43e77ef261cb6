#include "store/list_store.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/list_files.h"
#include "store/patience.h"

namespace myelin {
namespace {

// Shorter than for a chunk, since saving may be waiting.
constexpr Nanos kAskAgain = 100 * kMillisecond;

}  // namespace

ListStore::ListStore(RunContext& context, ModuleId module)
    : context_(context), module_(module), pieces_(list_pieces(*context.run, module)) {}

std::shared_ptr<const SynapseLists> ListStore::take() {
  if (!read_ && !on_disk_) {
    read_ = std::make_shared<SynapseLists>();
    go_to(0);
  }
  return next_ == pieces_ ? std::exchange(read_, nullptr) : nullptr;
}

void ListStore::doubt(std::uint32_t piece) {
  if (piece >= intact_ || on_disk_) return;
  intact_ = piece;
  if (piece >= next_) return;
  read_.reset();
  go_to(piece);
}

void ListStore::discard() {
  if (pieces_ == 0 || std::ranges::count(context_.run->plan.homes[module_], context_.self) > 0) return;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run, module = module_](Files& files) {
        remove_lists(files, *run, module);
        return true;
      },
      [](bool /*removed*/, const std::string& /*error*/) {});
}

void ListStore::go_to(std::uint32_t piece) {
  next_ = piece;
  missing_ = false;
  asks_ = 0;
  also_lack_.clear();
  due_ = 0;
}

void ListStore::fetch_from(NodeId source) {
  // Until now it has guessed, and may be waiting for the very holder that has failed.
  if (std::exchange(source_, source) != kNoNode || source == kNoNode || asks_ == 0) return;
  asks_ = 0;
  due_ = 0;
}

void ListStore::poll() {
  if (next_ == pieces_ || on_disk_ || !context_.reached(due_)) return;
  // After each round of the others it looks at its own disk, where a command may have put the piece.
  missing_&& asks_ < sources().size() ? ask() : visit({});
}

void ListStore::visit(Bytes copied) {
  on_disk_ = true;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run, module = module_, piece = next_, copied = std::move(copied),
       lists = read_](Files& files) {
        if (!copied.empty()) write_list_piece(files, run->id, module, piece, copied);
        const Bytes file = read_list_piece(files, run->id, module, piece);
        if (!file.empty() && lists) join_list_file(*run, module, piece, file, *lists);
        return !file.empty();
      },
      [this](bool good, const std::string& error) { visited(good, error); });
}

void ListStore::visited(bool good, const std::string& error) {
  on_disk_ = false;
  const std::string name = context_.run->model.part_name(module_);
  if (good) {
    error_.clear();
    go_to(next_ + 1);
    intact_ = std::max(intact_, next_);
    return;
  }
  intact_ = std::min(intact_, next_);
  // Before anything is saved, the command may still be handing the lists out.
  const bool lost = also_lack_.size() == sources().size() && context_.running() &&
                    context_.progress.saved > context_.run->options.first_tick;
  if (lost)
    context_.fail(fmt::format(
        "no node has a good copy of the synapse lists of module {}; `myelin resume` restores them", name));
  const bool asked_all = missing_;
  go_to(next_);
  missing_ = true;
  if (asked_all) due_ = context_.host.now() + kAskAgain;
  if (error.empty()) return;
  if (error_.empty()) spdlog::error("the synapse lists of module {} could not be stored: {}", name, error);
  error_ = error;
  due_ = context_.host.now() + kRetryTime;
}

// The likeliest first.
std::vector<NodeId> ListStore::sources() const {
  std::vector<NodeId> order;
  const auto add = [&](NodeId node) {
    if (node != context_.self && node != kNoNode && std::ranges::count(order, node) == 0)
      order.push_back(node);
  };
  add(source_);
  for (const Holder& holder : context_.placement.holders[module_]) add(holder.node);
  for (const NodeId home : context_.run->plan.homes[module_]) add(home);
  for (NodeId node = 0; node < context_.run->nodes.size(); ++node) add(node);
  return order;
}

void ListStore::ask() {
  context_.send(sources()[asks_++], msg::ListRequest{module_, next_}, Channel::kBulk);
  context_.wake_at(due_ = context_.now + kAskAgain);
}

void ListStore::receive(NodeId from, msg::ListPiece& answer) {
  if (!missing_ || on_disk_ || answer.piece != next_) return;
  if (answer.file.empty()) {
    also_lack_.insert(from);
    due_ = context_.now + kAskGap;
    return;
  }
  source_ = from;
  visit(std::move(answer.file));
}

}  // namespace myelin
