#pragma once

#include <deque>
#include <map>

#include "control/input_log/input_log_member.h"
#include "node/copy.h"
#include "node/leaving_answers.h"
#include "node/stored_runs.h"
#include "store/archived_reads.h"

namespace myelin {

// Answers reads of the record, from memory or disk, and never past the saved mark. It sends only what was
// asked for, so a slow reader costs nothing.
class RecordServer {
 public:
  RecordServer(RunContext& context, InputLogMember& member, std::map<ModuleId, Copy>& copies,
               const StoredRuns& stored);

  void receive(Peer from, const msg::Read& read);
  void forget(Peer peer) { readers_.erase(peer); }
  void poll();

 private:
  struct Reader {
    std::map<StreamId, std::int64_t> waiting;  // for their positions to be saved
    std::deque<msg::Read> ready;
    bool on_disk = false;
    LeavingAnswers<std::pair<StreamId, std::int64_t>> leaving;  // chunks, to a node
  };

  // The archive may then have given the disk what this node never had in memory.
  bool at_rest() const { return !context_.has_clock() || context_.progress.over(); }
  msg::Items empty_answer(const msg::Read& read) const;
  bool answerable(const msg::Read& read) const;
  void answer(Peer peer, Reader& reader, const msg::Read& read);
  void answer_from_log(Peer peer, msg::Items none, std::vector<BlockPtr> blocks);
  void answer_from_disk(Peer peer, const msg::Read& read, msg::Items none, bool expected);
  void answer_from_archive(Peer peer, msg::Items none, Bytes own_copy, bool expected, bool may_vouch);
  bool keeps_for(Peer holder, const msg::Items& chunk) const;
  void conclude(Peer peer, msg::Items none, Bytes message, bool expected);
  void serve_readers();
  void doubt(const msg::Items& answer);

  RunContext& context_;
  InputLogMember& member_;
  std::map<ModuleId, Copy>& copies_;
  const StoredRuns& stored_;
  std::map<Peer, Reader> readers_;
  ArchivedReads archive_{context_.host};
  std::tuple<Tick, LogIndex, Phase> marks_;
  Peer turn_ = 0;
  std::size_t cost_ = 0;  // of this poll's answers
  Nanos rest_until_ = INT64_MIN;
  Lifeline lifeline_;
};

}  // namespace myelin
