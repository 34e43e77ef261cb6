#include "store/file_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/module_files.h"
#include "store/patience.h"

namespace myelin {
namespace {

// Between rounds. Short, since saving may be waiting.
constexpr Nanos kAskAgain = 100 * kMillisecond;
constexpr Nanos kTrickleTime = 2 * kSecond;

}  // namespace

void FileFetcher::fetch(const FileId& id, std::function<void(ByteView)> use) {
  wanted_ = id;
  use_ = std::move(use);
  missing_ = false;
  asks_ = 0;
  also_lack_.clear();
  if (error_.empty()) due_ = 0;
}

void FileFetcher::fetch_from(NodeId source) {
  // Until now it has guessed, and may be waiting for the very holder that has failed.
  if (std::exchange(source_, source) != kNoNode || source == kNoNode || asks_ == 0) return;
  asks_ = 0;
  due_ = 0;
}

void FileFetcher::trickle(bool trickles) {
  if (!std::exchange(trickles_, trickles) || trickles || !error_.empty()) return;
  asks_ = 0;
  due_ = 0;
}

void FileFetcher::poll() {
  if (download_) ask_for_pieces();
  if (!wanted_ || on_disk_ || !context_.reached(due_)) return;
  // After each round of the others it looks at its own disk, where a command may have put the file.
  const std::vector<NodeId> nodes = missing_ ? sources() : std::vector<NodeId>();
  if (!is_arriving()) {
    if (asks_ >= nodes.size()) return visit({});
    asked_ = nodes[asks_++];
    inflow_.flows(context_.host, asked_, Channel::kPast);
  }
  context_.send(asked_, msg::FileRequest{*wanted_, trickles_}, Channel::kBulk);
  context_.wake_at(due_ = context_.now + (trickles_ ? kTrickleTime : patience_));
}

void FileFetcher::ask_for_pieces() {
  constexpr Nanos kLongestSilence = 60 * kSecond;
  const bool of_use = wanted_ == downloaded_ || downloaded_.kind == FileId::Kind::kSnapshot;
  if (!of_use || download_->silence(context_.now) > kLongestSilence) return download_.reset();
  for (const msg::ParcelRequest& piece : download_->requests(context_.now))
    context_.send(uploader_, msg::FileRequest{downloaded_, trickles_, piece}, Channel::kBulk);
}

void FileFetcher::take_piece(NodeId from, const FileId& id, const msg::ParcelPiece& piece) {
  const bool stalled = !download_ || download_->silence(context_.now) > kAnswerTime;
  if (download_ && id == downloaded_ && piece.parcel == download_->name()) {
    if (stalled) uploader_ = from;
    return download_->receive(piece, context_.now);
  }
  const bool is_wanted = id == wanted_ && missing_;
  if (!is_notice(piece) || (!is_wanted && id.kind != FileId::Kind::kSnapshot)) return;
  if (!stalled && (!is_wanted || id == downloaded_)) return;
  downloaded_ = id;
  source_ = uploader_ = from;
  download_ = std::make_unique<Download>(piece.parcel, path_of(context_.run->id, id),
                                         disk_queue(context_.host, DiskLane::kArchive),
                                         std::bind_front(&FileFetcher::keep_download, this));
}

void FileFetcher::keep_download(const std::shared_ptr<TemporaryFile>& file, const std::string& error) {
  const auto keep = [run = context_.run->id, id = downloaded_, file, error](Files& files) {
    if (!file) throw DiskError(error);
    if (check_module_file(files, file->path(), run, id)) file->put_in_place(files, path_of(run, id));
  };
  wanted_ == downloaded_ && !on_disk_ ? visit(keep) : keep_for_next_look(keep);
  download_.reset();
}

// A snapshot may take long to come, or wait behind old chunks.
bool FileFetcher::is_arriving() {
  if (download_ && wanted_ == downloaded_ &&
      (download_->silence(context_.now) < kAnswerTime ||
       inflow_.flows(context_.host, uploader_, channel_for(downloaded_, trickles_)))) {
    asked_ = uploader_;
    return true;
  }
  return asks_ > 0 && asked_ != kNoNode && wanted_ && wanted_->kind == FileId::Kind::kSnapshot &&
         inflow_.flows(context_.host, asked_, Channel::kPast);
}

void FileFetcher::keep_for_next_look(Keep keep) {
  disk_queue(context_.host, DiskLane::kArchive)(std::move(keep), [](const std::string& /*error*/) {});
}

void FileFetcher::receive(NodeId from, msg::FileCopy& answer) {
  if (answer.piece.parcel.size > 0) return take_piece(from, answer.id, answer.piece);
  const bool lacks_it = answer.file.empty();
  Keep keep = [run = context_.run->id, id = answer.id, file = std::move(answer.file)](Files& files) {
    write_module_file(files, run, id, file);
  };
  if (!missing_ || on_disk_ || answer.id != wanted_) {
    // Its sender's disk was slow.
    if (answer.id.kind == FileId::Kind::kSnapshot && !lacks_it) keep_for_next_look(std::move(keep));
    return;
  }
  if (from == asked_) asked_ = kNoNode;
  if (lacks_it) {
    also_lack_.insert(from);
    due_ = context_.now + kAskGap;
    return;
  }
  source_ = from;
  visit(std::move(keep));
}

void FileFetcher::visit(Keep keep) {
  if (!wanted_) return;
  on_disk_ = true;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, id = *wanted_, keep = std::move(keep), use = use_](Files& files) {
        if (keep) keep(files);
        Bytes file;
        try {
          if (const std::string path = path_of(run, id); !use)
            return !files.is_unsynced(path) && check_module_file(files, path, run, id) ? Found::kYes
                                                                                       : Found::kNo;
          file = read_durable_file(files, run, id);
        } catch (const DiskError&) {
          return Found::kUnknown;
        }
        if (!file.empty() && use) use(file);
        return file.empty() ? Found::kNo : Found::kYes;
      },
      [this, id = *wanted_](Found found, const std::string& error) { visited(id, found, error); });
}

void FileFetcher::visited(const FileId& id, Found own, const std::string& error) {
  const bool found = own == Found::kYes;
  on_disk_ = false;
  if (!error.empty() && error_.empty()) {
    spdlog::error("a file of module {} could not be stored: {}", context_.run->model.part_name(id.module),
                  error);
  }
  if (found || !error.empty()) error_ = error;
  if (found && id == downloaded_) download_.reset();
  if (id != wanted_) return;
  const auto lacks_it = [&](NodeId node) {
    return node == context_.self ? own == Found::kNo : also_lack_.contains(node);
  };
  const bool asked_all = !found && missing_ && error.empty();
  // A holder that is gone stays listed until its successor is whole, so the source's answer must be enough.
  const bool source_lacks_it = context_.placement.find(id.module, source_) != nullptr && lacks_it(source_);
  const bool holders_lack_it =
      (source_lacks_it && lacks_it(context_.self)) ||
      std::ranges::all_of(context_.placement.holders[id.module], lacks_it, &Holder::node);
  const Attempt attempt{id,
                        found,
                        asked_all,
                        asked_all && holders_lack_it,
                        asked_all && lacks_it(context_.self) && std::ranges::all_of(sources(), lacks_it),
                        std::ranges::none_of(
                            context_.placement.holders[id.module],
                            [&](NodeId node) { return also_lack_.contains(node); }, &Holder::node)};
  due_ = !error.empty() ? context_.host.now() + kRetryTime : asked_all ? context_.host.now() + kAskAgain : 0;
  missing_ = true;
  asks_ = 0;
  also_lack_.clear();
  if (found) wanted_.reset();
  tell_(attempt);
}

// The likeliest first.
std::vector<NodeId> FileFetcher::sources() const {
  std::vector<NodeId> order;
  const auto add = [&](NodeId node) {
    if (node != context_.self && node != kNoNode && std::ranges::count(order, node) == 0)
      order.push_back(node);
  };
  add(source_);
  const ModuleId module = wanted_.value_or(FileId{}).module;
  for (const Holder& holder : context_.placement.holders[module]) add(holder.node);
  for (const NodeId home : context_.run->plan.homes[module]) add(home);
  for (NodeId node = 0; node < context_.run->nodes.size(); ++node) add(node);
  return order;
}

}  // namespace myelin
