#include "launch/missed_ends.h"

#include <set>

#include "archive/messages.h"
#include "launch/node_round.h"
#include "protocol/end_notice.h"

namespace myelin {
namespace {

// The node weighs each word as it would another node's: the run may have been resumed since.
void tell_of_end(NodeRound& round, RunId run, bool deleted) {
  const Bytes question = encode_envelope({run, msg::StatusRequest{.generation = 0}});
  const auto statuses = round.ask<msg::Status>(question);
  for (const auto& [node, own] : statuses) {
    if (own.role != msg::Status::Role::kWorker || own.progress.over()) continue;
    for (const auto& [teller, told] : statuses) {
      if (!told.progress.over()) continue;
      const msg::Roster roster = told.roster.value_or(msg::Roster());
      round.send(node, EndNotice::of(told.progress, roster.foundings).message(run));
    }
    if (deleted) round.send(node, EndNotice{UINT32_MAX, {INT64_MAX, own.progress.clock}}.message(run));
  }
  round.ask<msg::Status>(question);  // its answer shows that a node has had what went before
}

}  // namespace

void tell_of_missed_ends(const std::vector<NodeSpec>& nodes, const Bytes& key) {
  NodeRound round(nodes, key);
  std::set<RunId> leaderless;
  std::set<RunId> deleted;
  for (const auto& [node, answer] :
       round.ask<msg::Archive>(archive::encode_message(0, archive::CatalogRequest{}))) {
    const archive::Message message = archive::decode_message(answer.message);
    const auto* catalog = std::get_if<archive::Catalog>(&message);
    if (catalog == nullptr || !catalog->contents) continue;
    if (catalog->open.run != 0 && !catalog->open.led) leaderless.insert(catalog->open.run);
    deleted.insert(catalog->contents->deleted.begin(), catalog->contents->deleted.end());
  }
  for (const RunId run : leaderless) tell_of_end(round, run, deleted.contains(run));
}

}  // namespace myelin
