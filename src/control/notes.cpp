#include "control/notes.h"

namespace myelin {

std::vector<entry::Note> next_notes(const Setup& setup, const Ledger& ledger, const FailureDetector& detector,
                                    const std::vector<NodeId>& members) {
  const Tick saved = ledger.progress().saved;
  std::vector<entry::Note> notes;
  for (const NodeId member : members) {
    if (std::ranges::count(ledger.noted_members(), member) == 0)
      notes.push_back({saved, setup.nodes[member].name + " joins the input log", std::nullopt, members});
  }
  for (NodeId node = 0; node < setup.nodes.size(); ++node) {
    const std::optional<Newcomer>& newcomer = ledger.progress().newcomer;
    const bool is_on_its_way = newcomer && newcomer->number == node && detector.report(node) == nullptr;
    if (is_on_its_way || ledger.progress().is_draining(node)) continue;
    const NodeStanding& noted = ledger.standing(node);
    const auto note = [&](const std::string& what, std::uint64_t incarnation, bool failed) {
      notes.push_back({saved, setup.nodes[node].name + what,
                       NodeStanding{node, incarnation, failed, detector.only_slow(node)}});
    };
    if (!noted.failed && !detector.trouble(node).empty()) {
      const std::string reason = detector.only_slow(node) ? ": " + detector.why_slow(node) : "";
      note(" failed: " + detector.trouble(node) + reason, noted.incarnation, true);
    }
    if (!detector.healthy(node)) continue;
    const std::uint64_t incarnation = detector.report(node)->usage.incarnation;
    if (noted.failed) {
      note(" is back", incarnation, false);
    } else if (noted.incarnation != 0 && noted.incarnation != incarnation && !ledger.progress().over()) {
      note(" has restarted", incarnation, false);
    }
  }
  return notes;
}

void tell_notes(const Ledger& ledger, std::int64_t from, msg::Status& status) {
  // Statuses are asked for again before a slow link has brought the last.
  constexpr std::ptrdiff_t kMostInAStatus = 64;
  const std::vector<msg::LoggedNote>& notes = ledger.notes();
  const auto first = std::ranges::lower_bound(notes, from, {}, &msg::LoggedNote::entry);
  const auto last = first + std::min(notes.end() - first, kMostInAStatus);
  status.notes.assign(first, last);
  status.notes_to = last == notes.end() ? ledger.progress().entries : last->entry;
}

}  // namespace myelin
