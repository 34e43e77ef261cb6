#include "archive/service.h"

#include "base/overloaded.h"

namespace myelin::archive {
namespace {

// That may be one bad file of a stored run, so it does not count against the live one.
bool upkeep_hangs(Host& host) { return host.disk_hangs() || host.disk_overdue(DiskLane::kUpkeep) > kSecond; }

}  // namespace

Service::Service(Host& host, Peer self, std::vector<Machine> peers, NodeHooks hooks)
    : context_(host, self, std::move(peers)), hooks_(std::move(hooks)) {
  context_.wake = INT64_MIN;
}

void Service::receive(Peer from, RunId run, ByteView bytes) {
  context_.wake = context_.now = context_.host.now();
  handle(from, run, decode_message(bytes, is_client(from)));
}

void Service::add_peer(Machine peer) {
  // It may have been added with the host of another machine, which has been corrected since.
  const auto known = std::ranges::find(context_.peers, peer.name, &Machine::name);
  if (known == context_.peers.end()) {
    context_.peers.push_back(std::move(peer));
  } else {
    peer.retired = known->retired;
    *known = std::move(peer);
  }
  coordinator_.start_over();
}

void Service::set_retired(const std::string& name, bool retired) {
  const auto peer = std::ranges::find(context_.peers, name, &Machine::name);
  if (peer != context_.peers.end() && std::exchange(peer->retired, retired) != retired)
    coordinator_.start_over();
}

void Service::handle(Peer from, RunId run, Message message) {
  MYELIN_WELL_FORMED(!is_client(from) || std::holds_alternative<CatalogRequest>(message) ||
                     std::holds_alternative<InventoryRequest>(message) ||
                     std::holds_alternative<Delete>(message) || std::holds_alternative<ForkCall>(message));
  std::visit(Overloaded{
                 [&](const CatalogRequest& request) { send_catalog(from, request); },
                 [&](Catalog& catalog) { coordinator_.receive(from, std::move(catalog)); },
                 [&](const InventoryRequest& request) { send_inventory(from, run, request); },
                 [&](InventoryAnswer& answer) { coordinator_.receive(from, run, std::move(answer)); },
                 [&](Order& order) {
                   offloader_.recall(run, std::move(order.recalls));
                   fetcher_.receive(run, std::move(order));
                 },
                 [&](const KeepRequest& request) { offloader_.receive(from, run, request, draining_); },
                 [&](const KeepAnswer& answer) { offloader_.receive(run, answer); },
                 [&](const PartRequest& request) { supplier_.receive(from, run, request); },
                 [&](Part& part) { fetcher_.receive(from, run, part); },
                 [&](const Delete& /*request*/) { erase(run, !is_client(from)); },
                 [&](ForkCall& call) { forks_.receive(from, run, std::move(call)); },
                 [](const ForkReply& /*for_a_command*/) {},
             },
             message);
}

void Service::send_catalog(Peer to, const CatalogRequest& request) {
  if (!index_.contents() || context_.stuck() || is_sending_much(context_.host, to)) return;
  const bool hangs = upkeep_hangs(context_.host);
  if (hangs && !is_client(to)) return;
  if (!is_client(to)) coordinator_.heard(to);
  Catalog catalog{.version = index_.version(),
                  .open = context_.open,
                  .writable = fetcher_.writable() && !draining_,
                  .disk_hangs = hangs,
                  .draining = draining_};
  if (request.known != catalog.version) catalog.contents = index_.contents();
  context_.send(to, 0, std::move(catalog));
}

void Service::send_inventory(Peer to, RunId run, const InventoryRequest& request) {
  const bool live = context_.open.is_live(run);
  if (live && !is_client(to)) return;  // a coordinator would take the rest for lost
  if (is_sending_much(context_.host, to)) return;
  if (const Bytes* seen = index_.inventory(run);
      !live && seen != nullptr && (seen->empty() || !request.afresh))
    return context_.send(to, run, InventoryAnswer{*seen});
  constexpr std::size_t kMostAskers = 16;
  if (askers_.size() >= kMostAskers || !askers_.insert(to).second) return;
  const auto answer = [this, to, run, live](const Inventory& inventory, const std::string& /*error*/ = {}) {
    askers_.erase(to);
    if (!live || context_.open.is_live(run))
      context_.send(to, run, InventoryAnswer{encode_inventory(inventory)});
  };
  live ? context_.on_disk([run](Files& files) { return measure(files, run); }, answer)
       : index_.look(run, answer);
}

// Once the others have deleted a run, its deletion is all that they can tell of its end.
void Service::erase(RunId run, bool done_elsewhere) {
  if (run == 0 || index_.deleted(run)) return;
  if (context_.open.is_live(run) && (context_.open.led || !done_elsewhere)) return;
  hooks_.leave(run);
  index_.erase(run);
}

void Service::attend_stored(const Inventory& inventory) {
  Offloader::Keepers keepers;
  for (const Homes& holders : inventory.holders) {
    std::vector<std::string>& names = keepers.emplace_back();
    for (const NodeId holder : holders) names.push_back(inventory.nodes[holder]);
  }
  offloader_.attend(inventory.archive, std::move(keepers));
}

void Service::hear(RunId run, const msg::Inspect& request, const Inventory& found) {
  context_.wake = INT64_MIN;
  for (const auto* units : {&found.damaged, &found.archived.damaged}) {
    for (const RepairUnit& unit : *units) offloader_.suspect(run, unit);
  }
  for (const RepairUnit& unit : found.archived.damaged) index_.suspect_archived(run, unit);
  if (context_.open.is_live(run)) return;  // it mends itself
  for (const RepairUnit& unit : found.damaged) index_.suspect(run, unit);
  if (request.of_logs()) index_.look_soon(run);
}

Nanos Service::poll(OpenRun open, Stage stage) {
  context_.now = context_.host.now();
  if (open.live) stage = {-1, false};
  context_.open.led = open.led;
  if (open.run != context_.open.run || stage != stage_) {
    index_.expire(context_.open.run);
    index_.expire(open.run);
    context_.open = open;
    stage_ = stage;
    context_.wake = INT64_MIN;
  }
  // It may have opened the run just before the run was deleted.
  if (index_.deleted(open.run)) hooks_.leave(open.run);
  // Most polls are for a live run's ticks.
  if (context_.now < context_.wake) return context_.wake;

  context_.wake = kNever;
  for (auto& [run, message] : std::exchange(context_.to_self, {}))
    handle(context_.self, run, std::move(message));
  index_.poll();
  offloader_.poll();
  supplier_.poll();
  forks_.poll();
  fetcher_.poll();
  // Its calls would keep the next node from taking over.
  coordinator_.poll(index_.has_anything() && !upkeep_hangs(context_.host));
  context_.poll_disk();
  return context_.wake;
}

}  // namespace myelin::archive
