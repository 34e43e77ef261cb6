#include "node/joining.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <set>

#include "consensus/kept_log.h"
#include "consensus/log_copy.h"
#include "control/founding/generation_files.h"
#include "control/founding/giving_up.h"
#include "control/founding/lineage.h"
#include "engine/engine.h"
#include "protocol/roster.h"
#include "store/ancestors.h"
#include "store/layout.h"
#include "store/lean_recovery.h"
#include "store/module_files.h"
#include "store/node_files.h"

namespace myelin {
namespace {

void check_can_join(const Setup& setup, const NodeIdentity& identity, bool founding) {
  if (!knows_numerics(setup.numerics)) {
    throw RunError(fmt::format("the run needs numerics version {}, and this node has {}", setup.numerics,
                               kNumericsVersion));
  }
  const std::string& name = identity.names[identity.id];
  if (std::ranges::count(setup.nodes, name, &NodeSpec::name) == 0)
    throw RunError("the run has no node " + name);
  // An older run does without the nodes that have left.
  if (!founding) return;
  const std::set<std::string_view> known(identity.names.begin(), identity.names.end());
  for (const NodeSpec& node : setup.nodes) {
    if (known.contains(node.name)) continue;
    throw RunError(
        fmt::format("its cluster file lacks {}: start it again with the present file, or give that to "
                    "`myelin cluster up`",
                    node.name));
  }
}

// Whether the disk is as a new run expects it. A fork's past has been put there, and its members vote with
// that.
bool is_untouched(Files& files, const Setup& setup, bool member) {
  if (!setup.options.forked_at) {
    // It may have died while it stored its empty log, or just after.
    const auto is_log = [&](const std::string& name) {
      return layout::input_log(setup.id).ends_with("/" + name);
    };
    if (!std::ranges::all_of(files.list(layout::run_folder(setup.id)), is_log)) return false;
    const auto log = read_log_copy(files, layout::input_log(setup.id), setup.id);
    return !log || log->position == consensus::Position{};
  }
  return !files.exists(layout::setup(setup.id)) &&
         (!member || !files.list(layout::input_log(setup.id)).empty());
}

// The run would count two copies on one machine as saved. Without this node it goes on as after a failure.
bool must_stand_aside(const Setup& setup, const NodeIdentity& identity) {
  const auto neighbour = moved_in_with(setup.nodes, identity.specs, identity.names[identity.id]);
  if (neighbour) {
    spdlog::warn(
        "this node has moved to the machine of {}, so it takes no part in run {} until that is resumed",
        setup.nodes[*neighbour].name, layout::run_folder(setup.id));
  }
  return neighbour.has_value();
}

Joined recover(Files& files, const NodeIdentity& identity, Setup setup, bool founding) {
  mend_ancestors(files, setup);
  RecoveredLog log = recover_lean_log(files, setup, kLargeLogBytes, identity.most_log_bytes);
  const auto run = std::make_shared<const Blueprint>(std::move(setup));
  return {run, std::move(log), founding, founding ? Tenure() : Tenure(files, run)};
}

}  // namespace

Joined join_current(Files& files, const NodeIdentity& identity) {
  const auto current = read_current_run(files);
  auto setup = current ? read_setup(files, *current) : std::nullopt;
  if (!setup || has_other_generation(files, *setup)) return {};
  check_can_join(*setup, identity, false);
  if (must_stand_aside(*setup, identity)) return {.declined = {setup->id, setup->generation}};
  mend_lineage(files, *setup);
  return recover(files, identity, std::move(*setup), false);
}

Setup check_opened(Files& files, const NodeIdentity& identity, RunId run, const msg::Open& open) {
  Setup setup = read_setup_file(open.setup_file);
  MYELIN_WELL_FORMED(setup.id == run);
  if (files.exists(layout::tombstone(run))) throw RunError("the run has been deleted");
  check_can_join(setup, identity, open.founding);
  return setup;
}

Joined join_opened(Files& files, const NodeIdentity& identity, RunId run, const msg::Open& open,
                   std::uint32_t generation, bool long_away) {
  Setup setup = check_opened(files, identity, run, open);
  if (must_stand_aside(setup, identity)) return {.declined = {run, setup.generation}};
  if (open.led) undo_half_founding(files, setup);
  if (generation != setup.generation && has_other_generation(files, setup)) return {};
  // A new run's founder must store its log first.
  if (const Reading own([&] { return read_setup(files, run); });
      own.unknown() || (own.absent() && setup.generation != 0))
    replace_lost_setup(files, setup, open.setup_file);
  // A leader that is not stale has every committed entry, so the node catches up as one that has
  // lost its log. One that has led on without this node for long also has a second voter.
  if (const auto own = open.led && long_away ? read_setup(files, run) : std::nullopt;
      own && own->generation <= setup.generation)
    set_unreadable_log_aside(files, layout::input_log(run), run);
  enter_generation(files, run, msg::Roster::of(setup));
  // Either side may have missed nodes that joined the live run.
  if (const auto own = read_setup(files, run); own && own->nodes.size() > setup.nodes.size()) {
    setup.nodes = own->nodes;
  } else if (own && own->nodes.size() < setup.nodes.size()) {
    extend_roster(files, run, msg::Roster::of(setup));
  }
  const auto name_of = [&](NodeId node) { return setup.nodes[node].name; };
  const bool member = std::ranges::count(setup.plan.members, identity.names[identity.id], name_of) > 0;
  const bool founding = open.founding && is_untouched(files, setup, member);
  if (founding && !(member && setup.options.forked_at))
    found_log(files, layout::input_log(run), run, setup.plan.members);
  if (open.founding_again && !setup.options.forked_at && files.list(layout::input_log(run)).empty())
    found_log(files, layout::input_log(run), run, setup.plan.members, true);
  write_setup(files, run, open.setup_file);
  write_list_pieces(files, run, open.lists);
  return recover(files, identity, std::move(setup), founding);
}

}  // namespace myelin
