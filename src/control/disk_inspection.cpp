#include "control/disk_inspection.h"

#include "base/errors.h"
#include "base/hash.h"
#include "consensus/log_file.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/list_files.h"
#include "store/run_on_disk.h"
#include "store/snapshots.h"

namespace myelin {
namespace {

void add_item(HeldItems& held, ByteView item) {
  held.hashes.push_back(hash(item));
  held.bytes += item.size();
}

class Inspector {
 public:
  Inspector(Files& files, RunId run, const msg::Inspect& request)
      : files_(files), run_(run), found_{.request = request} {}

  msg::Inspection inspect() && {
    if (found_.request.of_logs()) {
      attempt([&] { read_current(); });
      take(read_run_on_disk(files_, run_, true));
      found_.input_log_damaged |= !attempt([&] { read_input_log(); });
      attempt([&] { take(list_chunks(files_, run_)); });
    } else {
      attempt([&] {
        for (const StreamId stream : list_streams(files_, run_)) attempt([&] { read_one_chunk(stream); });
      });
    }
    return std::move(found_);
  }

 private:
  // One file that cannot be read says nothing about the others.
  bool attempt(const std::function<void()>& read) {
    try {
      read();
      return true;
    } catch (const RunError& error) {
      found_.problems.emplace_back(error.what());
      return false;
    }
  }

  void read_current() {
    files_.evict(layout::kCurrent);
    if (files_.exists(layout::kCurrent) && !read_current_run(files_))
      found_.problems.push_back(fmt::format("the file `{}` is damaged", layout::kCurrent));
  }

  void take(const RunOnDisk& disk) {
    found_.has_setup = disk.setup != nullptr;
    found_.has_outcome = disk.outcome.has_value();
    found_.module_log_damaged = !disk.module_log.problems.empty();
    std::ranges::copy(disk.problems, std::back_inserter(found_.problems));
    std::ranges::copy(disk.module_log.problems, std::back_inserter(found_.problems));
    if (disk.setup) attempt([&] { note_damaged_snapshots(files_, *disk.setup, found_.problems); });
    files_.evict(layout::lists(run_));
    for (const auto& [module, tail] : disk.module_log.tails) {
      attempt([&, id = module, state = StreamRange{module, tail.base(), tail.reach()}] {
        if (read_lists(files_, *disk.setup, id)) found_.states.push_back(state);
      });
      HeldItems& held = found_.held.emplace_back(HeldItems{module, tail.start()});
      for (Tick tick = tail.start(); tick < tail.reach(); tick += kBlockTicks) {
        const Block& block = *tail.block_at(tick);
        const Tick saved = found_.request.saved;
        if (block.is_stub() && (saved <= tick || saved > block.reach())) break;
        add_item(held, block.record);
        // Good copies may differ in how far they have got past the saved mark.
        if (saved > tick && saved < block.to() && !block.tick_digests.empty())
          held.hashes.back() = block.digest_at(saved);
      }
    }
  }

  void read_input_log() {
    const consensus::LogFile file(layout::input_log(run_), run_);
    const consensus::LoadedLog log = file.load(files_);
    found_.input_log_damaged = log.damaged || log.spoiled;
    if (found_.input_log_damaged) {
      found_.problems.push_back(file.path() + " is damaged" +
                                (log.damaged ? "" : ", or a power cut left a gap in its last write"));
    }
    if (!log.state) return;
    HeldItems& held =
        found_.held.emplace_back(HeldItems{kLogStream, log.state->first(), {}, log.state->commit});
    for (LogIndex index = held.from; index < log.state->end(); ++index) add_item(held, log.state->at(index));
  }

  void take(const std::map<StreamId, std::vector<std::int64_t>>& chunks) {
    std::vector<StreamRange>& listed = found_.listed;
    for (const auto& [stream, starts] : chunks) {
      for (const std::int64_t from : starts) {
        if (listed.empty() || listed.back().stream != stream || listed.back().to != from)
          listed.push_back({stream, from});
        listed.back().to = from + kChunkPositions;
      }
    }
  }

  void read_one_chunk(StreamId stream) {
    HeldItems held{stream, stream == kLogStream ? found_.request.entry : found_.request.tick};
    const std::string path = layout::chunk(run_, stream, held.from);
    if (!files_.exists(path)) return;
    files_.evict(path);
    const std::vector<Bytes> items = read_chunk(files_, run_, stream, held.from, SIZE_MAX);
    if (items.empty()) return found_.damaged_chunks.push_back(stream);
    for (const Bytes& item : items) {
      if (item.empty() && stream != kLogStream) break;  // it only fills a run's last chunk
      add_item(held, item);
    }
    found_.held.push_back(std::move(held));
  }

  Files& files_;
  RunId run_;
  msg::Inspection found_;
};

}  // namespace

msg::Inspection inspect_disk(Files& files, RunId run, const msg::Inspect& request) {
  return Inspector(files, run, request).inspect();
}

}  // namespace myelin
