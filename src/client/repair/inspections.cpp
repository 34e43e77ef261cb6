#include "client/repair/inspections.h"

#include <utility>

#include "base/errors.h"

namespace myelin {

void Inspections::ask(std::vector<NodeId> nodes, msg::Inspect request) {
  request_ = std::move(request);
  awaited_ = std::move(nodes);
  answers_.clear();
  next_ = 0;
}

std::map<NodeId, msg::Inspection> Inspections::take() {
  awaited_.clear();
  return std::exchange(answers_, {});
}

void Inspections::receive(NodeId node, msg::Inspection inspection) {
  for (const auto* list : {&inspection.held, &inspection.archived}) {
    for (const HeldItems& held : *list)
      MYELIN_WELL_FORMED(held.from >= 0 && held.from < std::int64_t{1} << 62);
  }
  if (inspection.request != request_ || std::ranges::count(awaited_, node) == 0) return;
  if (inspection.at_work && inspection.problems.empty()) {
    at_work_ = true;
    answers_.erase(node);
  } else {
    if (!inspection.at_work) std::erase(awaited_, node);
    answers_[node] = std::move(inspection);
  }
}

void Inspections::poll(Outbox& out) {
  if (!awaited_.empty() && out.every(kSecond, next_)) out.send(awaited_, request_);
}

}  // namespace myelin
