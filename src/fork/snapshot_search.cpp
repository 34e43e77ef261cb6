#include "fork/snapshot_search.h"

#include <fmt/core.h>

#include <future>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "protocol/checks.h"
#include "store/inherited_blocks.h"

namespace myelin {
namespace {

using Asked = std::map<NodeId, std::vector<ModuleId>>;

// A disk that fails has what it gave until then.
archive::ForkAnswer fetch(NodeDisk& disk, RunId run, Tick tick, std::vector<ModuleId> modules) {
  archive::ForkAnswer all;
  try {
    while (!modules.empty()) {
      archive::ForkAnswer answer = disk.call(run, archive::GetSnapshots{tick, modules});
      std::ranges::move(answer.snapshots, std::back_inserter(all.snapshots));
      modules = std::move(answer.left_out);
      all.abridged |= answer.abridged;
      if (!answer.error.empty()) all.error = std::move(answer.error);
    }
  } catch (const RunError& error) {
    all.error = error.what();
  }
  return all;
}

class Search {
 public:
  Search(const Setup& run, const NodeDisks& disks, const ParentRecord& record, Tick tick,
         std::string* trouble)
      : setup_(run), disks_(disks), record_(record), tick_(tick), trouble_(trouble) {}

  // The archive, then each module's first home, then its second, then every other node.
  std::optional<std::vector<Snapshot>> run(std::span<const ModuleId> parts) && {
    const auto is_wanted = [&](ModuleId part) {
      return parts.empty() || std::ranges::binary_search(parts, part);
    };
    if (setup_.options.archive_replicated && std::ranges::binary_search(setup_.options.snapshots, tick_)) {
      std::vector<ModuleId> modules(found_.size());
      std::iota(modules.begin(), modules.end(), 0);
      std::erase_if(modules, std::not_fn(is_wanted));
      take(kNoNode, fetch(*archive_disk(setup_), setup_.id, tick_, std::move(modules)), false);
    }
    for (const std::size_t round : {0, 1, 2}) {
      Asked asked;
      for (ModuleId module = 0; module < found_.size(); ++module) {
        if (!is_wanted(module)) continue;
        const Homes& homes = setup_.plan.homes[module];
        for (NodeId node = 0; node < disks_.size() && !found_[module].checkpoint; ++node) {
          if (std::cmp_equal(std::ranges::find(homes, node) - homes.begin(), round))
            asked[node].push_back(module);
        }
      }
      ask(asked, !parts.empty());
    }
    std::vector<Snapshot> wanted;
    for (ModuleId module = 0; module < found_.size(); ++module) {
      if (!is_wanted(module)) continue;
      if (!found_[module].checkpoint) return std::nullopt;
      wanted.push_back(std::move(found_[module]));
    }
    return wanted;
  }

 private:
  void ask(const Asked& asked, bool copies_pages) {
    std::vector<std::future<archive::ForkAnswer>> answers;
    for (const auto& [node, modules] : asked)
      answers.push_back(
          std::async(disks_[node]->launch(), fetch, std::ref(*disks_[node]), setup_.id, tick_, modules));
    for (auto answer = answers.begin(); const auto& [node, modules] : asked)
      take(node, answer++->get(), copies_pages);
  }

  void take(NodeId node, archive::ForkAnswer given, bool copies_pages) {
    if (trouble_ != nullptr && !given.error.empty()) *trouble_ = given.error;
    for (Snapshot& snapshot : given.snapshots) {
      const ModuleId module = module_of(snapshot);
      // A running node may remove other pages before they have been copied.
      const bool lasts = record_.progress.over() || is_kept(setup_.options, *snapshot.checkpoint);
      if (!(lasts || copies_pages) || !is_whole(snapshot) || !is_saved(snapshot)) continue;
      snapshot.pages = pages_on(node, snapshot.checkpoint);
      if (!lasts && !copy_pages(snapshot)) continue;
      if (given.abridged) complete(snapshot);
      found_[module] = std::move(snapshot);
    }
  }

  void complete(Snapshot& snapshot) const {
    const auto next_items = record_.read(snapshot.checkpoint->module, snapshot.checkpoint->tick, tick_);
    for (auto block = snapshot.blocks.begin(); block != snapshot.blocks.end() && (*block)->from < tick_;) {
      std::vector<Bytes> items = next_items();
      MYELIN_WELL_FORMED(!items.empty() && std::ssize(items) <= snapshot.blocks.end() - block);
      for (Bytes& item : items) {
        auto whole = std::make_shared<Block>(**block);
        MYELIN_WELL_FORMED(decode_record_block(item).digest == whole->digest);
        whole->record = std::move(item);
        *block++ = std::move(whole);
      }
    }
  }

  // False if they are gone.
  static bool copy_pages(Snapshot& snapshot) {
    const auto files = std::make_shared<std::vector<Bytes>>();
    try {
      while (files->size() < snapshot.checkpoint->pages.size())
        files->push_back(snapshot.pages(files->size()));
    } catch (const RunError&) {
      return false;
    }
    snapshot.pages = [files](std::size_t page) { return std::move(files->at(page)); };
    return true;
  }

  PageSource pages_on(NodeId node, const CheckpointPtr& checkpoint) const {
    if (checkpoint->pages.empty()) return {};
    return [disks = disks_, &setup = setup_, node, checkpoint](std::size_t page) mutable {
      const FileId id = page_of(setup.options, *checkpoint, page);
      std::string trouble;
      // The id has the page's digest, so any node's copy will do.
      for (std::size_t asked = 0; asked < disks.size(); ++asked, node = (node + 1) % disks.size()) {
        try {
          Bytes file = disks[node]->call(setup.id, archive::GetPage{id}).page;
          if (is_page_file(file, id)) return file;
        } catch (const RunError& error) {
          trouble += fmt::format("\n  {}", error.what());
        }
      }
      throw RunError(fmt::format("node {} has just lost a page of module {}: try again{}",
                                 setup.nodes[node].name, setup.model.part_name(id.module), trouble));
    };
  }

  ModuleId module_of(const Snapshot& snapshot) const {
    check_logged(setup_, snapshot.checkpoint);
    for (const BlockPtr& block : snapshot.blocks) check_logged(setup_, block);
    return snapshot.checkpoint->module;
  }

  // The fork takes the counts of its last saved ticks from an entry that may cover a chunk's length of later
  // ones, and must subtract those. A disk that fell behind lacks them.
  bool is_whole(const Snapshot& snapshot) const {
    const auto record_only = [&](const BlockPtr& block) { return is_record_only(setup_.options, *block); };
    if (snapshot.blocks.empty() || std::ranges::any_of(snapshot.blocks, record_only)) return false;
    return std::ranges::binary_search(setup_.options.snapshots, tick_) ||
           snapshot.blocks.back()->reach() >= std::min(record_.progress.saved, tick_ + kChunkTicks);
  }

  // A disk may have a copy that was never compared. Digests chain, so the last one tells.
  bool is_saved(const Snapshot& snapshot) {
    const auto last = std::ranges::find(snapshot.blocks, tick_, &Block::to);
    if (last == snapshot.blocks.end()) return false;
    // The record would have to be recomputed. Whatever follows from it is matched with the input log.
    if (tick_ <= kept_from(setup_.options, record_.progress.saved) &&
        std::ranges::binary_search(setup_.options.snapshots, tick_))
      return true;
    const std::vector<Bytes> items = record_.read(snapshot.checkpoint->module, tick_ - kBlockTicks, tick_)();
    return decode_record_block(items.at(0)).digest == (*last)->digest;
  }

  const Setup& setup_;
  const NodeDisks& disks_;
  const ParentRecord& record_;
  const Tick tick_;
  std::string* trouble_;
  std::vector<Snapshot> found_ = std::vector<Snapshot>(setup_.model.part_count());
};

}  // namespace

std::optional<std::vector<Snapshot>> find_snapshots(const Setup& run, const NodeDisks& disks,
                                                    const ParentRecord& record, Tick tick,
                                                    std::span<const ModuleId> parts, std::string* trouble) {
  if (tick == run.options.first_tick) return std::vector<Snapshot>();
  return Search(run, disks, record, tick, trouble).run(parts);
}

std::optional<std::vector<Snapshot>> find_snapshots(const RunFolder& run, StreamReader& record, Tick tick,
                                                    std::span<const ModuleId> parts) {
  return find_snapshots(*run.setup(), disks_of(run), record_of(record, [] { return false; }), tick, parts);
}

}  // namespace myelin
