#include "fork/sharing.h"

#include "client/cluster/renumbering.h"
#include "client/folder/archive_files.h"
#include "platform/posix/interruption.h"
#include "protocol/failure_domains.h"
#include "store/ancestors.h"
#include "store/layout.h"

namespace myelin {
namespace {

using Linked = std::vector<std::uint8_t>;

class ModuleSharing {
 public:
  ModuleSharing(const Setup& fork, const NodeDisks& disks, const ParentDisks& parent, ModuleId module,
                Tick from, std::vector<std::optional<Digest>> digests)
      : fork_(fork),
        disks_(disks),
        parent_(parent),
        request_{parent.setup->id, fork.options.ancestors, module, from, std::move(digests)} {}

  SharedChunks share() {
    const bool replicated = fork_.options.archive_replicated;
    const Homes& homes = fork_.plan.homes[request_.module];
    const Linked archived = link_in_archive();
    const Linked first = replicated ? Linked() : link_on(*disks_[homes[0]]);
    const Linked second = replicated ? Linked() : link_on(*disks_[homes[1]]);
    SharedChunks shared{request_.from};
    for (std::size_t chunk = 0; chunk < std::max({archived.size(), first.size(), second.size()}); ++chunk) {
      const auto has = [&](const Linked& linked) { return chunk < linked.size() && linked[chunk] != 0; };
      const bool enough = has(archived) && (replicated || has(first) || has(second));
      shared.by_home.push_back({enough || has(first), enough || has(second)});
    }
    return shared;
  }

 private:
  // A few chunks at a time, since each is read. There is one call at least, which notes the fork's ancestors.
  Linked in_batches(const auto& link) const {
    constexpr std::size_t kChunksAtOnce = 64;
    archive::ShareChunks batch{request_.parent, request_.ancestors, request_.module};
    Linked linked;
    do {
      if (interrupted()) throw RunError("interrupted; nothing was kept");
      const std::size_t done = linked.size();
      const std::size_t count = std::min(kChunksAtOnce, request_.digests.size() - done);
      const auto digests = std::span(request_.digests).subspan(done, count);
      batch.from = request_.from + std::ssize(linked) * kChunkTicks;
      batch.digests.assign(digests.begin(), digests.end());
      std::ranges::copy(link(batch), std::back_inserter(linked));
      linked.resize(done + count);
    } while (linked.size() < request_.digests.size());
    return linked;
  }

  Linked link_in_archive() const {
    if (fork_.options.archive.empty() || parent_.setup->options.archive.empty()) return {};
    return if_readable([&] {
      ArchiveFolder from = open_archive(ArchivePlace::of(*parent_.setup));
      ArchiveFolder to = open_archive(ArchivePlace::of(fork_));
      return in_batches(std::bind_front(archive::link_chunks,
                                        std::bind_front(&ArchiveFolder::of_chunk, &from),
                                        std::ref(to.of_chunk(0)), fork_.id));
    });
  }

  // On this machine any of the parent's folders will do, but each only once: one file is one copy.
  Linked link_on(NodeDisk& home) {
    Files* target = home.files();
    if (target == nullptr)
      return in_batches([&](const archive::ShareChunks& batch) { return home.call(fork_.id, batch).linked; });
    note_ancestors(*target, fork_.id, request_.ancestors);
    while (!request_.digests.empty() && next_source_ < parent_.disks.size()) {
      Files* source = parent_.disks[next_source_++]->files();
      const auto has = [&](Tick chunk) {
        return source->exists(layout::chunk(request_.parent, request_.module, chunk));
      };
      const auto keeps_record = [&] {
        return !parent_.setup->options.archive.empty()
                   ? source->exists(layout::record(request_.parent, request_.module))
                   : has(request_.from + (std::ssize(request_.digests) - 1) * kChunkTicks);
      };
      if (source != nullptr && if_readable(keeps_record))
        return in_batches(
            std::bind_front(archive::share_chunks, std::ref(*source), std::ref(*target), fork_.id));
    }
    return {};
  }

  const Setup& fork_;
  const NodeDisks& disks_;
  const ParentDisks& parent_;
  const archive::ShareChunks request_;
  std::size_t next_source_ = 0;
};

}  // namespace

Homes SharedChunks::lacking(const Homes& homes, Tick chunk) const {
  const auto index = static_cast<std::size_t>((chunk - from) / kChunkTicks);
  if (chunk < from || index >= by_home.size()) return homes;
  Homes nodes;
  for (const std::size_t slot : {0, 1}) {
    if (!by_home[index][slot]) nodes.push_back(homes[slot]);
  }
  return nodes;
}

std::vector<SharedChunks> share_chunks(const Setup& fork, const NodeDisks& disks, const ParentDisks& parent,
                                       Tick from, const ChunkDigests& digests) {
  constexpr std::size_t kModulesAtOnce = 16;
  std::vector<SharedChunks> shared;
  std::deque<std::future<SharedChunks>> sharing;
  const auto await = [&](std::size_t left) {
    for (; sharing.size() > left; sharing.pop_front()) shared.push_back(sharing.front().get());
  };
  for (ModuleId module = 0; parent.setup && !fork.options.ancestors.empty() && module < digests.size();
       ++module) {
    await(kModulesAtOnce - 1);
    sharing.push_back(std::async(disks[fork.plan.homes[module][0]]->launch(), &ModuleSharing::share,
                                 ModuleSharing(fork, disks, parent, module, from, digests[module])));
  }
  await(0);
  shared.resize(digests.size());
  return shared;
}

void plan_beside_parent(const Setup& parent, const Placement& placement, std::span<const NodeSpec> nodes,
                        Setup& fork) {
  if (parent.options.copies != fork.options.copies || placement.holders.size() != fork.plan.homes.size())
    return;
  Plan plan = parent.plan;
  const Renumbering renumbering(nodes, fork.nodes);
  const FailureDomains domains(fork.nodes);
  // A node that was not surveyed is down, and only listed as a spare.
  const auto is_there = [&](NodeId node) {
    return node < fork.nodes.size() &&
           fork.nodes[node].conditions.measured() == fork.nodes[fork.plan.members[0]].conditions.measured();
  };
  for (ModuleId module = 0; Homes & homes : plan.homes) {
    renumbering.apply(homes = placement.staying(module));
    const Homes& planned = fork.plan.homes[module];
    const bool is_pinned = !fork.model.module_of(module++).nodes.empty();
    if (!std::ranges::all_of(homes, is_there) || !domains.apart(homes[0], homes[1]) ||
        (is_pinned && homes != planned))
      return;
  }
  renumbering.apply(plan.members);
  if (!std::ranges::all_of(plan.members, is_there)) plan.members = fork.plan.members;
  fork.plan = std::move(plan);
}

}  // namespace myelin
