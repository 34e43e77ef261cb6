#include "control/testimony.h"

#include <numeric>

#include "consensus/log_copy.h"
#include "protocol/entries.h"

namespace myelin {
namespace {

Witness::Log kind_of(const consensus::Marks& log) {
  if (log.standing == consensus::Standing::kBlank) return Witness::Log::kNone;
  return log.standing == consensus::Standing::kCopy ? Witness::Log::kPartial : Witness::Log::kIntact;
}

void look_past_the_mark(const consensus::LogState& log, Progress progress, Witness& witness) {
  for (LogIndex index = std::max(progress.entries, log.first()); index < log.end(); ++index) {
    const Entry entry = decode_entry(log.at(index));
    if (const auto* save = std::get_if<entry::Save>(&entry)) {
      progress.saved = save->to;
    } else if (const auto* seal = std::get_if<entry::Seal>(&entry)) {
      MYELIN_WELL_FORMED(seal->sensor < progress.sealed.size());
      progress.sealed[seal->sensor] = seal->to;
    } else if (std::holds_alternative<entry::Prepare>(entry)) {
      progress.phase = Phase::kPreparing;
    }
  }
  // An outcome may know of an end that the commit mark has not reached.
  const bool by_outcome = witness.over && witness.entries == log.end() && progress.entries < log.end();
  witness.over_at_end = progress.over() || by_outcome;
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
  if (!witness.had_a_leader()) witness.predecessors = names(log.predecessors);
  witness.written_off = log.written_off;
  // What a founding has added to its first seed is dropped if that founding has died.
  const auto founding = std::ranges::find(setup.foundings, witness.generation, &Founding::generation);
  const LogIndex inherited = founding == setup.foundings.end() ? log.commit : founding->entries;
  witness.readable = witness.is_first_seed() ? std::min(inherited, log.end()) : log.end();
  witness.over_at_end = known.over();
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
  witness.saved_at_end = last_->saved_at_end;
  witness.sealed_at_end = last_->sealed_at_end;
  return witness;
}

}  // namespace myelin
