#include "control/notes.h"

namespace myelin {

std::vector<entry::Note> next_notes(const Setup& setup, const Ledger& ledger, const Census& census,
                                    const std::vector<NodeId>& members) {
  const Tick saved = ledger.progress().saved;
  std::vector<entry::Note> notes;
  for (const NodeId member : members) {
    if (std::ranges::count(ledger.noted_members(), member) == 0)
      notes.push_back({saved, setup.nodes[member].name + " joins the input log", std::nullopt, members});
  }
  for (NodeId node = 0; node < setup.nodes.size(); ++node) {
    const NodeStanding& noted = ledger.standing(node);
    const auto note = [&](const std::string& what, std::uint64_t incarnation, bool failed) {
      notes.push_back({saved, setup.nodes[node].name + what,
                       NodeStanding{node, incarnation, failed, census.only_slow(node)}});
    };
    if (!noted.failed && !census.trouble(node).empty()) {
      const std::string reason = census.only_slow(node) ? ": " + census.why_slow(node) : "";
      note(" failed: " + census.trouble(node) + reason, noted.incarnation, true);
    }
    if (!census.healthy(node)) continue;
    const std::uint64_t incarnation = census.report(node)->usage.incarnation;
    if (noted.failed) {
      note(" is back", incarnation, false);
    } else if (noted.incarnation != 0 && noted.incarnation != incarnation && !ledger.progress().over()) {
      note(" has restarted", incarnation, false);
    }
  }
  return notes;
}

}  // namespace myelin
