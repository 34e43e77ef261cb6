#pragma once

#include <set>

#include "protocol/run_context.h"
#include "store/transfer.h"

namespace myelin {

// Of the answers. Saving may be waiting for a list or a page, but never for a snapshot.
inline Channel channel_for(const FileId& id, bool trickles) {
  if (trickles) return Channel::kTrickle;
  return id.kind == FileId::Kind::kSnapshot ? Channel::kPast : Channel::kFiles;
}

// Sees to it that one of a module's files is on this node's disk: reads it, and copies it from another node
// if it is missing or damaged.
class FileFetcher {
 public:
  struct Attempt {
    FileId id;
    bool found = false;
    bool asked_all = false;        // or else it has only looked at its own disk, and goes on to ask
    bool holders_lack_it = false;  // its source has said so, or all the others have
    bool all_lack_it = false;
    bool unanswered = false;  // none of the other holders has said anything
  };
  // `tell` hears of each look at the disk. The fetcher is idle once the file is found. It waits so long for
  // each node's answer.
  FileFetcher(RunContext& context, Nanos patience, std::function<void(const Attempt&)> tell)
      : context_(context), patience_(patience), tell_(std::move(tell)) {}

  // Takes the place of the last, unless that is being read. `use` gets its bytes on the disk's thread.
  void fetch(const FileId& id, std::function<void(ByteView)> use = {});
  void give_up() { wanted_.reset(); }
  const std::optional<FileId>& wanted() const { return wanted_; }
  bool on_disk() const { return on_disk_; }
  const std::string& error() const { return error_; }

  // For files that nobody waits for.
  void trickle(bool trickles);
  // It is asked first.
  void fetch_from(NodeId source);
  void receive(NodeId from, msg::FileCopy& answer);
  void poll();

 private:
  enum class Found : std::uint8_t { kUnknown, kNo, kYes };
  using Keep = std::function<void(Files&)>;  // puts what has come in its place

  bool is_arriving();
  void take_piece(NodeId from, const FileId& id, const msg::ParcelPiece& piece);
  void ask_for_pieces();
  void keep_download(const std::shared_ptr<TemporaryFile>& file, const std::string& error);
  void keep_for_next_look(Keep keep);
  void visit(Keep keep);
  void visited(const FileId& id, Found own, const std::string& error);
  std::vector<NodeId> sources() const;

  RunContext& context_;
  const Nanos patience_;
  const std::function<void(const Attempt&)> tell_;
  std::optional<FileId> wanted_;
  std::function<void(ByteView)> use_;
  bool on_disk_ = false;
  std::string error_;

  bool trickles_ = false;
  bool missing_ = false;
  std::size_t asks_ = 0;
  NodeId source_ = kNoNode;
  std::set<NodeId> also_lack_;
  Nanos due_ = 0;
  NodeId asked_ = kNoNode;  // last, and it has not answered
  Inflow inflow_;
  // A large file. If it is a snapshot, it goes on after it has been given up, for the next look to find.
  std::unique_ptr<Download> download_;
  FileId downloaded_;
  NodeId uploader_ = kNoNode;
  Lifeline lifeline_;
};

}  // namespace myelin
