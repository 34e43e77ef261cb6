#include "control/disk_inspection.h"

#include "base/errors.h"
#include "base/hash.h"
#include "consensus/log_file.h"
#include "store/chunks.h"
#include "store/file_numbers.h"
#include "store/layout.h"
#include "store/list_files.h"
#include "store/log_segments.h"
#include "store/node_files.h"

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
      attempt([&] { read_outcome_file(); });
      attempt([&] { read_current(); });
      found_.module_log_damaged |= !attempt([&] { read_module_log(); });
      found_.input_log_damaged |= !attempt([&] { read_input_log(); });
    }
    attempt([&] {
      for (const std::string& name : files_.list(layout::record(run_))) {
        const auto stream = name == layout::kInputs ? kLogStream : number_named(name);
        if (stream)
          attempt([&] { found_.request.of_logs() ? list_chunks(*stream) : read_one_chunk(*stream); });
      }
    });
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

  void read_outcome_file() {
    found_.has_outcome = read_outcome(files_, run_).has_value();
    if (!found_.has_outcome && files_.exists(layout::outcome(run_)))
      found_.problems.push_back(layout::outcome(run_) + " is damaged");
  }

  void read_current() {
    if (files_.exists(layout::kCurrent) && !read_current_run(files_))
      found_.problems.push_back(fmt::format("the file `{}` is damaged", layout::kCurrent));
  }

  void read_module_log() {
    const std::optional<Setup> setup = read_setup(files_, run_);
    found_.has_setup = setup.has_value();
    if (!setup) {
      if (files_.exists(layout::setup(run_)) || files_.exists(layout::module_log(run_)))
        found_.problems.push_back(layout::setup(run_) + " is missing or damaged");
      return;
    }
    RecoveredLog log = recover_log(files_, *setup, setup->options.first_tick);
    found_.module_log_damaged = !log.problems.empty();
    std::ranges::move(log.problems, std::back_inserter(found_.problems));
    for (const auto& [module, tail] : log.tails) {
      if (read_lists(files_, *setup, module)) found_.states.push_back({module, tail.base(), tail.end()});
      HeldItems& held = found_.held.emplace_back(HeldItems{module, tail.start()});
      for (Tick tick = tail.start(); tick < tail.end(); tick += kBlockTicks)
        add_item(held, tail.block_at(tick)->record);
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

  void list_chunks(StreamId stream) {
    const std::string record = layout::record(run_, stream);
    std::vector<StreamRange>& listed = found_.listed;
    for (const std::string& folder : files_.list(record)) {
      for (const std::string& name : files_.list(fmt::format("{}/{}", record, folder))) {
        const auto number = number_named(name);
        if (!number) continue;
        const std::int64_t from = *number * kChunkPositions;
        if (listed.empty() || listed.back().stream != stream || listed.back().to != from)
          listed.push_back({stream, from});
        listed.back().to = from + kChunkPositions;
      }
    }
  }

  void read_one_chunk(StreamId stream) {
    HeldItems held{stream, stream == kLogStream ? found_.request.entry : found_.request.tick};
    if (!files_.exists(layout::chunk(run_, stream, held.from))) return;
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
