#include "control/testimony.h"

#include <numeric>

#include "consensus/log_copy.h"
#include "protocol/entries.h"

namespace myelin {
namespace {

Witness::Log kind_of(const consensus::Marks& log) {
  if (log.standing == consensus::Standing::kBlank) return Witness::Log::kNone;
  if (log.standing == consensus::Standing::kCopy) return Witness::Log::kPartial;
  if (log.torn) return Witness::Log::kTorn;
  return log.restored ? Witness::Log::kRestored : Witness::Log::kOwn;
}

void look_past_the_mark(const consensus::LogState& log, Progress progress, Witness& witness) {
  std::vector<std::pair<LogIndex, Tick>> samples;  // each entry's first
  for (LogIndex index = std::max(progress.entries, log.first()); index < log.end(); ++index) {
    const Entry entry = decode_entry(log.at(index));
    if (const auto* save = std::get_if<entry::Save>(&entry)) {
      progress.saved = save->to;
      witness.readable = index + 1;
    } else if (const auto* seal = std::get_if<entry::Seal>(&entry)) {
      MYELIN_WELL_FORMED(seal->sensor < progress.sealed.size());
      progress.sealed[seal->sensor] = seal->to;
      if (!seal->accepted.empty()) samples.emplace_back(index, seal->accepted.front().tick);
    }
  }
  for (const auto& [index, tick] : samples) {
    if (tick < progress.saved) witness.readable = std::max(witness.readable, index + 1);
  }
  witness.saved_at_end = progress.saved;
  witness.sealed_at_end = std::reduce(progress.sealed.begin(), progress.sealed.end());
}

}  // namespace

Witness::Position position_of(const consensus::Position& position) {
  return std::tuple_cat(position.ballot.fields(), std::tuple(position.end));
}

Witness testify(const Setup& setup, const consensus::LogState& log, const Progress* committed,
                const Progress& known) {
  Witness witness{kind_of(log), setup.generation, setup.generation, known.entries, known.saved, known.over()};
  if (!witness.has_log()) return witness;
  const auto names = [&](const std::vector<NodeId>& nodes) {
    std::vector<std::string> named;
    named.reserve(nodes.size());
    // A local run's folder may be older than its disks.
    for (const NodeId node : nodes) named.push_back(node < setup.nodes.size() ? setup.nodes[node].name : "");
    return named;
  };
  witness.generation = generation_of(log.epoch);
  witness.position = position_of(log.position());
  witness.commit = log.commit;
  witness.epoch = log.epoch.number;
  witness.epoch_start = position_of({log.epoch.agreed_in, log.epoch.start});
  witness.members = names(log.epoch.members);
  if (log.stopped()) witness.successors = names(log.successors());
  if (!witness.had_a_leader()) witness.predecessors = names(log.predecessors);
  witness.written_off = log.written_off;
  witness.saved_at_end = known.saved;
  witness.sealed_at_end = std::reduce(known.sealed.begin(), known.sealed.end());
  if (committed != nullptr) look_past_the_mark(log, *committed, witness);
  return witness;
}

Witness RepeatedTestimony::give(const Setup& setup, const consensus::LogState& log, const Progress& committed,
                                const Progress& known) {
  Witness witness = testify(setup, log, nullptr, known);
  if (!witness.has_log()) return witness;
  if (!last_ || last_->position != witness.position || committed_ != committed.entries) {
    last_ = testify(setup, log, &committed, known);
    committed_ = committed.entries;
  }
  witness.readable = last_->readable;
  witness.saved_at_end = last_->saved_at_end;
  witness.sealed_at_end = last_->sealed_at_end;
  return witness;
}

}  // namespace myelin
