#include "client/reports/run_status.h"
#include "control/reports/relay_tree.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "client/cluster/unheard_leader.h"
#include "client/folder/node_data.h"
#include "client/folder/steady_look.h"
#include "client/repair/given_up.h"
#include "client/repair/record_check.h"
#include "client/reports/diagnosis.h"
#include "client/reports/disk_outlook.h"
#include "client/reports/hung_nodes.h"
#include "client/reports/node_overloads.h"
#include "client/session.h"

namespace myelin {
namespace {

using Json = nlohmann::ordered_json;

constexpr Nanos kFresh = kSecond;
// Reports are a few ticks old, and saving trails computing by a block or two.
constexpr Tick kNoticeablyLate = 100;
constexpr Tick kNoticeablyUnsaved = 500;

// Of a run that is going on, even a node that may be behind tells something.
bool can_tell(const ClusterView& cluster, Nanos now) {
  constexpr Nanos kOutOfTouch = 3 * kSecond;
  if (!cluster.ended() && cluster.last_contact() < now - kOutOfTouch) return false;
  const bool at_rest = cluster.progress().over() || cluster.stored() || cluster.shelved();
  return cluster.certain() || (cluster.known() && !at_rest);
}

// A leader that does not answer this machine cannot say that the run is halted.
bool unheard_leader_lacks_clock(const ClusterView& cluster, Nanos now) {
  return cluster.progress().phase == Phase::kRunning && unheard_leader(cluster, now) != kNoNode &&
         !any_has_clock(cluster);
}

std::string phase_of(const ClusterView& cluster, Nanos now) {
  const Phase phase = cluster.progress().phase;
  if (!can_tell(cluster, now)) return "unknown";
  if (phase == Phase::kFinished) return "finished";
  if (phase == Phase::kFailed) return "failed";
  if (cluster.stored() || cluster.shelved() || cluster.halted() || unheard_leader_lacks_clock(cluster, now))
    return "halted";
  return phase == Phase::kRunning ? "running" : "preparing";
}

std::set<NodeId> relays_of(const Setup& setup, const ClusterView& cluster) {
  std::set<NodeId> relays;
  if (cluster.ended() || cluster.health().size() != setup.nodes.size()) return relays;
  const RelayTree tree(setup);
  const auto healthy = [&](NodeId id) {
    return cluster.health()[id].up && cluster.health()[id].trouble.empty();
  };
  for (NodeId id = 0; id < setup.nodes.size(); ++id) {
    if (healthy(id) && std::ranges::count(cluster.members(), id) == 0)
      relays.insert(tree.relay_of(id, healthy));
  }
  return relays;
}

Json trouble_with_data(const RunFolder& folder, NodeId node) {
  try {
    const auto is_there = [](const std::filesystem::path& data) { return is_directory(data); };
    return on_node_data(folder, node, is_there) ? Json() : Json("its data folder is missing");
  } catch (const HungDisk&) {
    return msg::kHungDisk;
  }
}

Json describe_node(const RunFolder& folder, const ClusterView& cluster, NodeId id, Nanos now) {
  const Setup& setup = cluster.setup_with_all_nodes();
  const NodeView& view = cluster.nodes()[id];
  const NodeHealth* health = cluster.health().empty() ? nullptr : &cluster.health()[id];
  const bool answered = view.reachable && view.status && now - view.answered < kFresh;
  // The leader may hear a node that this client cannot.
  const bool up = answered || (health && health->up && view.disconnections == 0);
  Json node = {{"name", setup.nodes[id].name},
               {"zone", setup.nodes[id].zone.empty() ? Json() : Json(setup.nodes[id].zone)},
               {"pid", nullptr},
               {"data", nullptr},
               {"up", up},
               {"modules", Json::array()},
               {"roles", Json::array()},
               {"computes", Json::array()},
               {"trouble", nullptr}};
  if (id < folder.manifest().pids.size()) node["pid"] = folder.manifest().pids[id];
  if (view.status) node.update({{"pid", view.status->pid}, {"data", view.status->data}});
  if (folder.manifest().local) node["data"] = folder.node_data(id).string();
  for (ModuleId module = 0; module < setup.model.modules.size(); ++module) {
    bool holds = false;
    bool computes = false;
    for (const ModuleId part : parts_of(setup.model, module)) {
      const Holder* holder = cluster.placement().find(part, id);
      if (holder == nullptr) continue;
      holds = true;
      computes |= holder->computes;
      if (parts_of(setup.model, module).size() > 1) node["parts"].push_back(setup.model.part_name(part));
    }
    if (holds) node["modules"].push_back(setup.model.modules[module].name);
    if (computes) node["computes"].push_back(setup.model.modules[module].name);
  }
  for (const auto& [part, reserve] : cluster.placement().reserves) {
    if (reserve == id) node["reserve_of"].push_back(setup.model.part_name(part));
  }
  const bool member = std::ranges::count(cluster.members(), id) > 0;
  if (member) node["roles"].push_back("input_log");
  if (cluster.leader() == id) node["roles"].push_back("input_leader");

  if (cluster.stored()) {
    node["trouble"] = trouble_with_data(folder, id);
  } else if (answered && !view.status->trouble.empty()) {
    node["trouble"] = view.status->trouble;
  } else if (health && !health->trouble.empty()) {
    node["trouble"] = health->trouble;
  } else if (!answered && !cluster.ended() && id < setup.own_nodes()) {
    node["trouble"] =
        up ? "it does not answer, but the leader has heard from it lately" : "it does not answer";
  } else if (up && health && member && !health->voting) {
    node["trouble"] = "it is catching up with the input log, and does not vote";
  }
  return node;
}

bool has_sound_computer(const ClusterView& cluster, ModuleId module) {
  const auto lacks_state = [&](const CopyStatus& copy) {
    return copy.module == module && copy.held < cluster.progress().saved;
  };
  return std::ranges::any_of(cluster.placement().holders[module], [&](const Holder& holder) {
    const NodeHealth& node = cluster.health()[holder.node];
    return holder.computes && node.trouble.empty() && std::ranges::none_of(node.copies, lacks_state);
  });
}

// The module that is furthest behind cannot be waiting for another that could do more.
Json waiting_for(const Setup& setup, const ClusterView& cluster, const std::vector<ModuleHealth>& modules,
                 Nanos now) {
  const auto describe_wait = [&](auto module, Tick tick, const std::string& what) {
    return Json{
        {"module", setup.model.module_of(module - modules.begin()).name}, {"tick", tick}, {"for", what}};
  };
  const Progress& progress = cluster.progress();
  if (progress.phase == Phase::kPreparing) {
    for (ModuleId module = 0; module < modules.size(); ++module) {
      if (!has_sound_computer(cluster, module))
        return describe_wait(modules.begin() + module, progress.saved, "a computing copy");
    }
    return nullptr;
  }
  const auto slowest = std::ranges::min_element(modules, {}, &ModuleHealth::computed);
  const auto least_synced = std::ranges::min_element(modules, {}, &ModuleHealth::synced_twice);
  if (slowest->computed < 0) return describe_wait(slowest, progress.saved, "a computing copy");
  if (slowest->computed - least_synced->synced_twice > kNoticeablyUnsaved) {
    return describe_wait(least_synced, least_synced->synced_twice, "a second synced copy");
  }
  const bool on_time = cluster.time(now) && cluster.tick(now) - slowest->computed < kNoticeablyLate;
  if (on_time || slowest->computed >= progress.end) return nullptr;
  if (slowest->waiting_for == kNoFeed) return describe_wait(slowest, slowest->computed, "its own computing");
  const Feeds feeds(setup.model, Wiring(setup.model));
  MYELIN_WELL_FORMED(slowest->waiting_for < feeds.size());
  return describe_wait(slowest, slowest->computed, describe(feeds[slowest->waiting_for], setup.model));
}

// A module's parts come one after another, and often lack the same.
void add_short_range(const std::string& module, Tick from, Tick to, Json copies, Json& status) {
  Json range = {{"module", module}, {"from", from}, {"to", to}, {"copies", std::move(copies)}};
  Json& ranges = status["short_of_copies"];
  if (ranges.empty() || ranges.back() != range) ranges.push_back(std::move(range));
}

// An empty list is the go-ahead for losing the next disk, so what nobody has counted is listed.
void add_ignorance(const Setup& setup, const ClusterView& cluster, Json& status) {
  const Tick to = cluster.certain() ? cluster.progress().saved : cluster.progress().end;
  if (to == setup.options.first_tick) return;
  for (const ModuleSpec& module : setup.model.modules)
    add_short_range(module.name, setup.options.first_tick, to, nullptr, status);
}

// In place of any that are listed. One that the nodes cannot avoid is no fault, so it is not under
// "degraded".
void set_zone_risks(const std::vector<ZoneRisk>& risks, Json& status) {
  for (const Json& listed : std::exchange(status["zones_at_risk"], Json::array()))
    std::erase(status["degraded"].get_ref<Json::array_t&>(), listed["reason"]);
  for (const auto& [zone, text, lasting] : risks) {
    status["zones_at_risk"].push_back({{"zone", zone}, {"reason", text}, {"lasting", lasting}});
    if (!lasting) status["degraded"].push_back(text);
  }
}

void add_check(const RunFolder& folder, const RecordCheck& check, Json& status) {
  const Setup& setup = *folder.setup();
  status["short_of_copies"] = Json::array();
  for (const auto& [stream, from, to, copies, reason] : check.shortages) {
    if (stream == kLogStream) {
      if (folder.gathered() && copies == 1) continue;
      status["degraded"].push_back(describe(stream, from, to, setup.model) + ": " + reason);
    } else {
      add_short_range(setup.model.module_of(stream).name, from, to, copies < 0 ? Json() : Json(copies),
                      status);
    }
  }
  if (check.unread_from < check.progress.saved) {
    for (const ModuleSpec& module : setup.model.modules)
      add_short_range(module.name, check.unread_from, check.progress.saved, nullptr, status);
  }
  if (folder.gathered()) return;  // it is not meant to have checkpoints
  for (const std::string& problem : check.problems) status["degraded"].push_back(problem);
  set_zone_risks(check.zone_risks, status);
}

void add_diagnosis(const Setup& setup, const ClusterView& cluster, Nanos now, Json& status) {
  const Progress& progress = cluster.nodes()[cluster.leader()].status->progress;
  const std::vector<ModuleHealth> modules = diagnose(setup, cluster.health(), progress.saved);
  set_zone_risks(diagnose_zones(setup, cluster.health(), progress, cluster.members()), status);
  const bool running = status["phase"] == "running";
  if (running) {
    for (std::string& line :
         describe_lacking_copies(setup, cluster.health(), modules, cluster.progress().end))
      status["degraded"].push_back(std::move(line));
  }
  for (ModuleId module = 0; module < modules.size(); ++module) {
    for (const ThinRange& range : modules[module].thin) {
      add_short_range(setup.model.module_of(module).name, range.from, range.to, range.copies, status);
    }
  }
  if (running || status["phase"] == "preparing")
    status["waiting"] = waiting_for(setup, cluster, modules, now);
}

void add_disk_outlook(const ClusterView& cluster, Json& status) {
  const DiskOutlook outlook = disk_outlook(cluster);
  if (!outlook.archive_trouble.empty()) status["degraded"].push_back(outlook.archive_trouble);
  if (!outlook.first) return;
  status["first_full_disk"] = {{"node", cluster.specs()[outlook.first->node].name},
                               {"in_ticks", std::floor(outlook.first->ticks())},
                               {"before_end", !outlook.warning.empty()},
                               {"text", outlook.warning.empty() ? outlook.text : outlook.warning}};
}

bool is_left_to_others(const ClusterView& cluster, NodeId node) {
  const Setup& setup = cluster.setup();
  const std::vector<NodeSpec>& own = cluster.later_roster() ? cluster.later_roster()->nodes : setup.roster();
  const std::optional<msg::Status>& status = cluster.nodes()[node].status;
  return setup.allotment.nodes != 0 &&
         std::ranges::count(own, cluster.specs()[node].name, &NodeSpec::name) == 0 &&
         (!status || status->role == msg::Status::Role::kStranger);
}

Json line_for(const std::string& node, const Json& trouble) {
  return fmt::format("node {}: {}", node, trouble.get<std::string>());
}

bool survey_is_complete(const ClusterView& cluster) {
  return cluster.surveyed() && (cluster.leader() == kNoNode || !cluster.health().empty());
}

}  // namespace

Json describe_run(const RunFolder& folder, const ClusterView& cluster, Nanos now) {
  const Setup& setup = cluster.setup_with_all_nodes();
  const Progress& progress = cluster.progress();
  const auto if_known = [&](const Json& value) { return can_tell(cluster, now) ? value : Json(); };
  Json status = {{"phase", phase_of(cluster, now)},
                 {"tick", if_known(cluster.tick(now))},
                 {"saved_ticks", if_known(progress.saved)},
                 {"end", if_known(progress.end)},
                 {"overrun_ticks", if_known(progress.totals.overrun_ticks)},
                 {"failure", progress.failure.empty() ? Json() : Json(progress.failure)},
                 {"waiting", nullptr},
                 {"degraded", Json::array()},
                 {"short_of_copies", Json::array()},
                 {"zones_at_risk", Json::array()},
                 {"nodes", Json::array()}};
  if (setup.options.keep > 0) status["kept_from"] = kept_from(setup.options, progress.saved);
  const std::set<NodeId> relays = relays_of(setup, cluster);
  for (NodeId id = 0; id < setup.nodes.size(); ++id) {
    Json node = describe_node(folder, cluster, id, now);
    if (relays.contains(id)) node["roles"].push_back("relay");
    const bool has_left = setup.nodes[id].retired || progress.is_draining(id);
    if ((has_left || is_left_to_others(cluster, id)) && node["modules"].empty() && node["roles"].empty())
      continue;
    if (node["trouble"].is_string())
      status["degraded"].push_back(line_for(setup.nodes[id].name, node["trouble"]));
    status["nodes"].push_back(std::move(node));
  }
  cluster.health().empty() ? add_ignorance(setup, cluster, status)
                           : add_diagnosis(setup, cluster, now, status);
  if (cluster.health().empty() && cluster.known() && !progress.over()) {
    ZoneRisks risks(setup, false);
    risks.see_members(cluster.members());
    set_zone_risks(risks.all(), status);
  }
  if (status["phase"] == "running") add_disk_outlook(cluster, status);
  for (const std::string& line : describe_given_up(cluster)) status["given_up"].push_back(line);
  if (cluster.known() && !cluster.certain()) status["degraded"].push_back(cluster.doubt());
  if (cluster.known() && !cluster.ended() && !cluster.shelved() && cluster.leader() == kNoNode) {
    const NodeId unheard = unheard_leader(cluster, now);
    status["degraded"].push_back(unheard == kNoNode
                                     ? "the input log has no leader"
                                     : fmt::format("the input log's leader, {}, does not answer this machine",
                                                   setup.nodes[unheard].name));
  }
  return status;
}

namespace {

void add_hung_nodes(const Setup& setup, const HungNodes& hung, Json& status) {
  for (const auto& [id, presence] : hung) {
    const std::string& name = setup.nodes[id].name;
    const auto node = std::find_if(status["nodes"].begin(), status["nodes"].end(),
                                   [&](const Json& each) { return each["name"] == name; });
    if (node == status["nodes"].end()) continue;
    if ((*node)["trouble"].is_string())
      std::erase(status["degraded"].get_ref<Json::array_t&>(), line_for(name, (*node)["trouble"]));
    node->update({{"up", true}, {"pid", presence.pid}, {"data", presence.data}, {"trouble", msg::kHungDisk}});
    status["degraded"].push_back(line_for(name, msg::kHungDisk));
  }
}

// After a restart of all nodes, a leader takes a moment to find that the run is halted.
bool only_seems_to_run(const ClusterView& cluster) {
  return cluster.progress().phase == Phase::kRunning && cluster.leader() != kNoNode && !cluster.halted() &&
         !any_has_clock(cluster);
}

// A local run's disks tell all, once the last of its nodes has exited.
bool nodes_are_exiting(const ClusterView& cluster) {
  return cluster.progress().over() && !cluster.certain() && !cluster.stored() &&
         std::ranges::none_of(cluster.members(), [&](NodeId id) { return cluster.nodes()[id].reachable; });
}

Json look_at(const RunFolder& folder) {
  constexpr Nanos kWaitForRun = 5 * kSecond;
  constexpr Nanos kWaitForStragglers = 300 * kMillisecond;
  constexpr Nanos kWaitForHalt = kSecond;
  constexpr Nanos kWaitForExits = 15 * kSecond;
  constexpr Nanos kReadingTime = 3 * kSecond;
  constexpr auto kEndure = Session::Silence::kIsEndured;
  Session session(folder, Session::Nodes::kOfTheFolder);
  session.change([](Client& client) { client.cluster().survey(true); });
  session.wait([](Client& client) { return client.cluster().known(); }, kWaitForRun, kEndure);
  session.wait([](Client& client) { return survey_is_complete(client.cluster()); }, kWaitForStragglers,
               kEndure);
  session.wait([](Client& client) { return !only_seems_to_run(client.cluster()); }, kWaitForHalt, kEndure);
  if (folder.manifest().local)
    session.wait([](Client& client) { return !nodes_are_exiting(client.cluster()); }, kWaitForExits, kEndure);
  const HungNodes hung = find_hung_nodes(folder, session);
  const RunFolder present = folder.as_it_is_now();
  Json status =
      session.look([&](Client& client, Nanos now) { return describe_run(present, client.cluster(), now); });
  add_hung_nodes(*folder.setup(), hung, status);
  const bool at_rest = session.change([](Client& client) {
    ClusterView& cluster = client.cluster();
    cluster.survey(false);
    return cluster.certain() && (cluster.ended() || cluster.shelved());
  });
  // Nothing reads such a run's files any more, so the nodes' memory says little about them.
  if (at_rest) add_check(folder, check_record_beside(hung, *folder.setup(), session, kReadingTime), status);
  return status;
}

}  // namespace

Json run_status(const RunFolder& folder) {
  return steady_look(folder, look_at, [](const Json& status) {
    return status.value("degraded", Json()).empty() && status.value("short_of_copies", Json()).empty();
  });
}

}  // namespace myelin
