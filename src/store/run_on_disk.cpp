#include "store/run_on_disk.h"

#include "base/errors.h"
#include "store/file_numbers.h"
#include "store/layout.h"

namespace myelin {
namespace {

void attempt(std::vector<std::string>& problems, const std::function<void()>& read) {
  try {
    read();
  } catch (const RunError& error) {
    problems.emplace_back(error.what());
  }
}

}  // namespace

RunOnDisk read_run_on_disk(Files& files, RunId run) {
  for (const std::string& path :
       {layout::setup(run), layout::outcome(run), layout::module_log(run), layout::input_log(run)})
    files.evict(path);
  RunOnDisk found;
  attempt(found.problems, [&] {
    found.outcome = read_outcome(files, run);
    if (!found.outcome && files.exists(layout::outcome(run)))
      throw DecodeError(layout::outcome(run) + " is damaged");
  });
  attempt(found.problems, [&] {
    if (auto setup = read_setup(files, run)) {
      found.setup = std::make_shared<const Setup>(std::move(*setup));
    } else if (!files.list(layout::run_folder(run)).empty()) {
      throw DecodeError(layout::setup(run) + " is missing or damaged");
    }
  });
  if (!found.setup) return found;
  attempt(found.module_log.problems, [&] { found.module_log = recover_log(files, *found.setup, kMaxTick); });
  return found;
}

std::vector<StreamId> list_streams(Files& files, RunId run) {
  std::vector<StreamId> streams;
  for (const std::string& name : files.list(layout::record(run))) {
    if (const auto stream = name == layout::kInputs ? kLogStream : number_named(name))
      streams.push_back(*stream);
  }
  return streams;
}

std::map<StreamId, std::vector<std::int64_t>> list_chunks(Files& files, RunId run) {
  std::map<StreamId, std::vector<std::int64_t>> chunks;
  for (const StreamId stream : list_streams(files, run)) {
    const std::string folder = layout::record(run, stream) + '/';
    for (const auto& [group, name] : numbered_in(files, folder)) {
      for (const auto& [number, chunk] : numbered_in(files, folder + name))
        chunks[stream].push_back(number * kChunkPositions);
    }
  }
  return chunks;
}

}  // namespace myelin
