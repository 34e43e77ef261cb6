// Where a run's files are in a node's data folder.
#pragma once

#include <fmt/core.h>

#include "protocol/blocks.h"

namespace myelin::layout {

// Names the run that the node takes part in.
inline constexpr const char* kCurrent = "current";
// Has a line from the end of the node's drain until that is undone.
inline constexpr const char* kDrained = "drained";
// The share of its time that the machine has lost in its last minutes of paced runs, as text.
inline constexpr const char* kLostTime = "lost-time";
// Has an empty file for each run that was deleted.
inline constexpr const char* kDeleted = "deleted";
inline constexpr const char* kKeptPrefix = "kept-";  // see kept_tails.h, also for the next two
inline constexpr const char* kFragmentsPrefix = "fragments-";
inline constexpr const char* kAsidePrefix = "aside-";

inline std::string run_folder(RunId run) { return fmt::format("{:016x}", run); }
inline std::string setup(RunId run) { return run_folder(run) + "/setup"; }
inline std::string outcome(RunId run) { return run_folder(run) + "/outcome"; }
inline std::string given_up(RunId run) { return run_folder(run) + "/given-up"; }
inline std::string ancestors(RunId run) { return run_folder(run) + "/ancestors"; }
inline std::string input_log(RunId run) { return run_folder(run) + "/input-log"; }
inline std::string module_log(RunId run) { return run_folder(run) + "/module-log"; }
inline std::string lists(RunId run) { return run_folder(run) + "/lists"; }
inline std::string tombstone(RunId run) { return fmt::format("{}/{}", kDeleted, run_folder(run)); }

inline std::string list_piece(RunId run, ModuleId module, std::uint32_t piece) {
  return fmt::format("{}/{}/{:04}", lists(run), module, piece);
}

inline std::string pages(RunId run, bool kept) { return run_folder(run) + (kept ? "/kept-pages" : "/pages"); }

inline std::string snapshots(RunId run) { return run_folder(run) + "/snapshots"; }
inline std::string snapshot(RunId run, ModuleId module, std::uint32_t number) {
  return fmt::format("{}/{}/{:04}", snapshots(run), module, number);
}

inline constexpr const char* kInputs = "inputs";
inline std::string record(RunId run) { return run_folder(run) + "/record"; }
inline std::string record(RunId run, StreamId stream) {
  return record(run) + "/" + (stream == kLogStream ? kInputs : std::to_string(stream));
}

inline std::string chunk(RunId run, StreamId stream, std::int64_t position) {
  constexpr std::int64_t kChunksInFolder = 1024;
  const std::int64_t number = position / kChunkPositions;
  return fmt::format("{}/{:04}/{:08}", record(run, stream), number / kChunksInFolder, number);
}

}  // namespace myelin::layout
