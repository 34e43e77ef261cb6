#include "control/founding/describe_replica.h"

#include <numeric>

#include "consensus/log_copy.h"
#include "protocol/entries.h"

namespace myelin {
namespace {

ReplicaState::Log kind_of(const consensus::Marks& log) {
  if (log.standing == consensus::Standing::kBlank) return ReplicaState::Log::kNone;
  return log.standing == consensus::Standing::kCopy ? ReplicaState::Log::kPartial
                                                    : ReplicaState::Log::kIntact;
}

// Of a first seed. What was added by its founding, or by earlier ones that died too, may yet be dropped.
LogIndex inherited_entries(const Setup& setup, const consensus::LogState& log) {
  const auto is_incomplete = [&](const Founding& founding) { return founding.entries >= log.commit; };
  const auto first = std::ranges::find_if(setup.foundings, is_incomplete);
  return first == setup.foundings.end() ? log.commit : std::min(first->entries, log.end());
}

void look_past_the_mark(const consensus::LogState& log, Progress progress, ReplicaState& replica) {
  for (LogIndex index = std::max(progress.entries, log.first()); index < log.end(); ++index) {
    const Entry entry = decode_entry(log.at(index));
    if (const auto* save = std::get_if<entry::Save>(&entry)) {
      progress.saved = save->to;
    } else if (const auto* seal = std::get_if<entry::Seal>(&entry)) {
      for (const std::uint32_t sensor : seal->sensors(progress.sealed.size()))
        progress.sealed[sensor] = seal->to;
    } else if (std::holds_alternative<entry::Prepare>(entry)) {
      progress.phase = Phase::kPreparing;
    }
  }
  // An outcome may know of an end that the commit mark has not reached.
  const bool by_outcome = replica.over && replica.entries == log.end() && progress.entries < log.end();
  replica.over_at_end = progress.over() || by_outcome;
  replica.saved_at_end = progress.saved;
  replica.sealed_at_end = std::reduce(progress.sealed.begin(), progress.sealed.end());
}

}  // namespace

ReplicaState::Position position_of(const consensus::Position& position) {
  return std::tuple_cat(position.ballot.fields(), std::tuple(position.end));
}

ReplicaState describe_replica(const Setup& setup, const consensus::LogState& log, const Progress* committed,
                              const Progress& known) {
  ReplicaState replica{kind_of(log),  setup.generation, setup.generation,
                       known.entries, known.saved,      known.over()};
  if (setup.generation != 0) replica.foundings = setup.foundings;
  for (Founding& founding : replica.foundings) founding.sealed.clear();
  if (!replica.has_log()) return replica;
  const auto names = [&](const std::vector<NodeId>& nodes) {
    std::vector<std::string> named;
    named.reserve(nodes.size());
    // A local run's folder may be older than its disks.
    for (const NodeId node : nodes) named.push_back(node < setup.nodes.size() ? setup.nodes[node].name : "");
    return named;
  };
  replica.generation = generation_of(log.epoch);
  replica.position = position_of(log.position());
  replica.commit = log.commit;
  replica.clock = known.clock;
  replica.hold = known.hold;
  replica.epoch = log.epoch.number;
  replica.epoch_start = position_of({log.epoch.agreed_in, log.epoch.start});
  replica.members = names(log.epoch.members);
  if (!replica.had_a_leader()) replica.predecessors = names(log.predecessors);
  replica.written_off = log.written_off;
  replica.readable = replica.is_first_seed() ? inherited_entries(setup, log) : log.end();
  replica.over_at_end = known.over();
  replica.saved_at_end = known.saved;
  replica.sealed_at_end = std::reduce(known.sealed.begin(), known.sealed.end());
  if (committed != nullptr) look_past_the_mark(log, *committed, replica);
  return replica;
}

ReplicaState ReplicaDescriber::describe(const Setup& setup, const consensus::LogState& log,
                                        const Progress& committed, const Progress& known) {
  ReplicaState replica = describe_replica(setup, log, nullptr, known);
  if (!replica.has_log()) return replica;
  if (!last_ || last_->position != replica.position || last_->entries != replica.entries ||
      last_->over != replica.over || committed_ != committed.entries) {
    last_ = describe_replica(setup, log, &committed, known);
    committed_ = committed.entries;
  }
  replica.over_at_end = last_->over_at_end;
  replica.saved_at_end = last_->saved_at_end;
  replica.sealed_at_end = last_->sealed_at_end;
  return replica;
}

}  // namespace myelin
