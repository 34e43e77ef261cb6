#include "sim/life_cycle/site.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "client/repair/refounder.h"
#include "node/node.h"
#include "node/run_host.h"
#include "protocol/roster.h"
#include "sim/cluster/zones.h"

namespace myelin::sim {
namespace {

constexpr Nanos kSitePatience = 90 * kSecond;

std::vector<std::string> all_names() {
  std::vector<std::string> names;
  names.reserve(Site::kMachines);
  for (NodeId machine = 0; machine < Site::kMachines; ++machine) names.push_back(Site::name_of(machine));
  return names;
}

class ListedPeers final : public RunHost {
 public:
  ListedPeers(Host& host, const Setup& file) : RunHost(host, all_names(), file) { file_.nodes = file.nodes; }

  bool add_peer(const Address& address) override {
    file_.nodes.push_back({.name = address.name});
    follow(all_names(), file_);
    return true;
  }

 private:
  Setup file_;
};

// A process that knows only the nodes of `file`, by their places in it.
class Renumbered final : public Actor {
 public:
  Renumbered(Host& host, const Setup& file, const std::function<std::unique_ptr<Actor>(Host&)>& make)
      : host_(host, file), actor_(make(host_)) {}

  Actor& actor() { return *actor_; }
  void receive(Peer from, ByteView message) override {
    if (const auto peer = host_.in_run(from)) actor_->receive(*peer, message);
  }
  void disconnected(Peer lost) override {
    if (const auto peer = host_.in_run(lost)) actor_->disconnected(*peer);
  }
  Nanos poll() override { return actor_->poll(); }

 private:
  ListedPeers host_;
  std::unique_ptr<Actor> actor_;
};

}  // namespace

Site::Site(std::uint64_t seed, const Scenario& scenario)
    : world_(seed, kMachines),
      command_(world_.add_client()),
      stored_(*scenario.setup),
      unused_(stored_.nodes.size()),
      zones_(draw_zones(seed, kMachines)) {
  world_.network().wires = scenario.wires;
  world_.network().on_refusal = [](const Machine& from, const Machine& to, const DecodeError& error) {
    throw RunError(fmt::format("machine {} refused a message from {}: {}", to.id(), from.id(), error.what()));
  };
  for (NodeId machine = 0; machine < kMachines; ++machine) {
    world_[machine].speed = scenario.speed;
    hosts_.push_back(machine);
  }
  for (NodeId machine = 0; machine < unused_; ++machine) listed_.push_back(machine);
  for (const NodeId machine : listed_) start(machine);
}

std::string Site::name_of(NodeId machine) { return fmt::format("n{}", machine); }

NodeId Site::machine_of(NodeId node) const { return machine_named(setup_->nodes[node].name); }

std::vector<NodeSpec> Site::specs_of(const std::vector<NodeId>& machines) const {
  std::vector<NodeSpec> nodes;
  nodes.reserve(machines.size());
  for (const NodeId machine : machines)
    nodes.push_back({.name = name_of(machine),
                     .host = fmt::format("127.0.0.{}", 2 + hosts_[machine]),  // needs no name server
                     .port = static_cast<std::uint16_t>(7000 + machine),
                     .threads = 2,
                     .zone = zone_of(machine),
                     .machine = hosts_[machine]});
  return nodes;
}

void Site::start(NodeId machine) {
  if (machine == broken || off.contains(machine)) return;
  Setup file;
  for (const NodeSpec& spec : specs_of(own_files.contains(machine) ? own_files[machine] : listed_))
    file.nodes.insert(file.nodes.begin() + world_.random().between(0, std::ssize(file.nodes)), spec);
  NodeIdentity identity{.threads = 2, .specs = file.nodes};
  for (const NodeSpec& node : file.nodes) identity.names.push_back(node.name);
  identity.id = std::ranges::find(identity.names, name_of(machine)) - identity.names.begin();
  if (world_[machine].running()) world_[machine].kill();
  world_[machine].start([&](Host& host) {
    return std::make_unique<Renumbered>(host, file, [&](Host& own) { return Node::open(own, identity); });
  });
}

void Site::introduce(std::vector<std::string> retired) {
  connect(stored_);
  const Bytes request =
      encode_envelope({stored_.id, msg::NodeRequest{1, msg::Peers{specs(), "", std::move(retired)}}});
  for (const NodeId machine : listed_) command_.send(machine, Channel::kUrgent, request);
  world_.run_for(kSecond);
}

void Site::begin_drain(NodeId machine) {
  command_.send(machine, Channel::kUrgent, encode_envelope({stored_.id, msg::NodeRequest{1, msg::Drain{}}}));
}

void Site::roll() {
  own_files.clear();
  for (const NodeId machine : listed_) {
    start(machine);
    world_.run_for(world_.random().spread(1, 500) * kMillisecond);
  }
}

void Site::add_machine() {
  if (unused_ < kMachines) list(unused_++);
}

void Site::add_without_restarts() {
  if (unused_ < kMachines) start(listed_.emplace_back(unused_++));
}

void Site::remove_without_restarts(NodeId machine) {
  std::erase(listed_, machine);
  off.erase(machine);
  world_[machine].lose_power();
}

void Site::list(NodeId machine) {
  listed_.insert(listed_.begin() + world_.random().between(0, std::ssize(listed_)), machine);
  roll();
}

void Site::retire(NodeId machine) {
  std::erase(listed_, machine);
  world_[machine].lose_power();
  roll();
}

void Site::move(NodeId machine, NodeId beside) {
  hosts_[machine] = hosts_[beside];
  world_[machine].lose_power();
  roll();
}

std::vector<NodeId> Site::on_host_of(NodeId machine) const {
  std::vector<NodeId> machines = listed_;
  std::erase_if(machines, [&](NodeId other) { return hosts_[other] != hosts_[machine]; });
  return machines;
}

std::vector<NodeId> Site::in_zone_of(NodeId machine) const {
  if (zone_of(machine).empty()) return on_host_of(machine);
  std::vector<NodeId> machines = listed_;
  std::erase_if(machines, [&](NodeId other) { return zone_of(other) != zone_of(machine); });
  return machines;
}

std::size_t Site::hosts() const {
  std::set<NodeId> hosts;
  for (const NodeId machine : listed_) hosts.insert(hosts_[machine]);
  return hosts.size();
}

void Site::cut_power() {
  command_.kill();
  for (const NodeId machine : listed_) world_[machine].lose_power();
  for (const NodeId machine : listed_) start(machine);
}

std::shared_ptr<const Setup> Site::present(Setup setup) const {
  fit_nodes(setup, specs());
  for (NodeSpec& node : setup.nodes) node.unlisted &= !without.contains(machine_named(node.name));
  return std::make_shared<const Setup>(std::move(setup));
}

Actor& Site::start_client(Machine& machine, const Setup& setup,
                          const std::function<std::unique_ptr<Actor>(Host&)>& make) {
  machine.start([&](Host& host) { return std::make_unique<Renumbered>(host, setup, make); });
  return static_cast<Renumbered*>(machine.actor())->actor();
}

Actor& Site::command(const Setup& setup, const std::function<std::unique_ptr<Actor>(Host&)>& make) {
  if (command_.running()) command_.kill();
  setup_ = present(setup);
  return start_client(command_, *setup_, make);
}

void Site::connect(const Setup& setup) {
  client_ = &static_cast<Client&>(
      command(setup, [&](Host& host) { return std::make_unique<Client>(host, setup_); }));
  client_->take_no_nodes_in();
}

void Site::log_view() const {
  spdlog::info("** {} entries, {} ticks saved, members {}; {}", view().progress().entries,
               view().progress().saved, fmt::join(view().members(), " "),
               view().certain() ? "certain" : view().doubt());
  for (NodeId node = 0; node < setup_->nodes.size(); ++node) {
    const auto& status = view().nodes()[node].status;
    if (!status) continue;
    spdlog::info("**   node {} is {}: role {}, {} entries, once knew {}", node, setup_->nodes[node].name,
                 static_cast<int>(status->role), status->progress.entries, status->replica.entries);
  }
}

void Site::await(const char* what, const std::function<bool()>& done) {
  for (const Nanos give_up = world_.now() + kSitePatience; !done(); world_.run_for(5 * kMillisecond)) {
    if (world_.now() > give_up) {
      log_view();
      throw RunError(fmt::format("waited in vain for {}", what));
    }
    command_.wake();
  }
}

std::optional<Refounding> Site::refound(Intent intent, Nanos time) {
  const auto& refounder = static_cast<Refounder&>(command(stored_, [&](Host& host) {
    return std::make_unique<Refounder>(host, *setup_, RunHints{stored_.generation}, intent);
  }));
  if (!world_.run_until([&] { return refounder.done(); }, time)) return std::nullopt;
  const Refounding& plan = refounder.result();
  if (!plan.overlooked.empty()) throw RunError("the file lacks " + plan.overlooked.front().name);
  if (time == kSitePatience && plan.needed.empty() && plan.roster.generation > stored_.generation) {
    plan.roster.put_into(stored_);
  }
  return plan;
}

void Site::attempt(Intent intent, Nanos time) {
  refound(intent, time);
  command_.kill();
}

void Site::found(Tick saved) {
  connect(stored_);
  client_->commands().open(true);
  await("the first ticks", [&] { return view().progress().saved >= saved; });
}

void Site::resume(Tick end, Tick saved) {
  refound(Intent::kResume, kSitePatience);
  extend(end, saved);
}

void Site::extend(Tick end, Tick saved) {
  connect(stored_);
  client_->commands().open(false);
  await("the resumed run", [&] {
    const Progress& progress = view().progress();
    if (progress.phase == Phase::kFailed) throw RunError(progress.failure);
    if (view().halted() || (view().leader() != kNoNode && progress.over() && progress.saved < saved))
      client_->commands().resume({progress.clock, end, progress.over()});
    return view().leader() != kNoNode && view().known() && progress.saved >= saved &&
           (saved < end || progress.over());
  });
}

Progress Site::stop() {
  connect(stored_);
  client_->commands().stop();
  // Without a leader, the end may be that of an earlier stop which left the log as it was.
  const auto confirmed = [&] { return view().ended() && view().leader() != kNoNode; };
  if (world_.run_until(confirmed, 3 * kSecond)) return view().progress();
  const Progress seen = view().progress();
  const Refounding plan = refound(Intent::kStop, kSitePatience).value();
  if (!plan.needed.empty()) throw RunError(plan.doubt);
  // The plan's end counts the entries of a founding, also of one that was not needed.
  return plan.over && !plan.order ? seen : plan.end.progress;
}

void Site::read_everything(const SeeItem& see) {
  connect(stored_);
  std::vector<RecordStream::Request> requests{{kLogStream}};
  for (ModuleId module = 0; module < stored_.model.part_count(); ++module)
    requests.push_back({module, stored_.options.first_tick});
  for (const RecordStream::Request& request : requests) {
    const auto stream = client_->read(request);
    await("the record", [&] {
      while (const auto taken = stream->take()) {
        for (std::int64_t index = 0; see && index < std::ssize(taken->items); ++index)
          see(request.stream, taken->from + index * positions_per_item(request.stream), taken->items[index]);
      }
      return stream->finished();
    });
  }
}

std::string Site::verify() {
  connect(stored_);
  client_->cluster().survey(true);
  if (!world_.run_until([&] { return view().certain(); }, 10 * kSecond)) {
    log_view();
    return view().doubt();
  }
  world_.run_until([&] { return view().surveyed(); }, 2 * kSecond);
  client_->cluster().survey(false);
  const auto ask = [&](const std::vector<NodeId>& nodes, const msg::Inspect& request) {
    client_->inspections().ask(nodes, request);
    command_.wake();
    world_.run_until([&] { return client_->inspections().awaited().empty(); }, 10 * kSecond);
    return client_->inspections().take();
  };
  const RecordCheck check = check_record(*setup_, view(), ask);
  named_a_zone = !check.zone_risks.empty();
  if (!check.lost_snapshots.empty() && !without_snapshots.contains(stored_.id) &&
      !with_exposed_snapshots.contains(stored_.id))
    return fmt::format("the snapshot at tick {} is lost", check.lost_snapshots.front());
  if (check.lost_snapshots.empty() && check.shortages.empty() && check.problems.empty() &&
      check.exposure.empty())
    with_exposed_snapshots.erase(stored_.id);
  if (check.shortages.empty()) return check.problems.empty() ? check.exposure : check.problems.front();
  const Shortage& first = check.shortages.front();
  return describe(first.stream, first.from, first.to, setup_->model) + ": " + first.reason;
}

bool Site::takes_another_run() {
  // Its members are the first three, and its modules lie on the first two.
  Setup other = stored_;
  other.id = world_.random().next() | 1U;
  other.generation = 0;
  other.nodes = specs();
  other.plan.members = {0, 1, 2};
  std::ranges::fill(other.plan.homes, Homes{0, 1});
  other.options.end = other.options.first_tick + kBlockTicks;
  connect(other);
  client_->commands().open(true);
  await("answers to a new run", [&] {
    return std::ranges::all_of(view().nodes(), [](const NodeView& node) { return node.opened.has_value(); });
  });
  if (std::ranges::any_of(view().nodes(),
                          [](const NodeView& node) { return !node.opened->refusal.empty(); })) {
    // As the command does, for the nodes that took it.
    client_->commands().stop();
    command_.wake();
    world_.run_for(5 * kSecond);
    return false;
  }
  await("another run", [&] { return view().ended(); });
  world_.run_for(kSecond);
  return true;
}

}  // namespace myelin::sim
