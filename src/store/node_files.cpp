#include "store/node_files.h"

#include "base/codec.h"
#include "platform/record_file.h"
#include "store/layout.h"

namespace myelin {
namespace {

template <class T>
std::optional<T> value_in(ByteView file, FileKind kind, Digest salt) {
  const auto record = single_record(file, kind, salt);
  return record ? std::optional(decode<T>(*record)) : std::nullopt;
}

}  // namespace

void write_setup(Files& files, RunId run, ByteView setup_file) {
  // A full disk should not keep a node from a run that it already has.
  if (files.is_unsynced(layout::setup(run)) || !if_readable([&] { return read_setup(files, run); }))
    files.replace(layout::setup(run), setup_file);
  if (files.is_unsynced(layout::kCurrent) || if_readable([&] { return read_current_run(files); }) != run)
    write_current_run(files, run);
}

void write_current_run(Files& files, RunId run) {
  files.replace(layout::kCurrent, single_record_file(FileKind::kCurrentRun, encode(run), 0));
}

std::optional<Setup> read_setup(Files& files, RunId run) {
  if (!files.exists(layout::setup(run))) return std::nullopt;
  try {
    Setup setup = read_setup_file(files.read(layout::setup(run)));
    if (setup.id == run) return setup;
  } catch (const DecodeError&) {
    return std::nullopt;
  }
  return std::nullopt;
}

std::optional<RunId> read_current_run(Files& files) {
  return value_in<RunId>(files.read_if_there(layout::kCurrent), FileKind::kCurrentRun, 0);
}

Bytes outcome_file(RunId run, const Outcome& outcome) {
  return single_record_file(FileKind::kOutcome, encode(outcome), run);
}

std::optional<Outcome> read_outcome_file(ByteView file, RunId run) {
  return value_in<Outcome>(file, FileKind::kOutcome, run);
}

void write_outcome(Files& files, RunId run, const Outcome& outcome) {
  files.replace(layout::outcome(run), outcome_file(run, outcome));
}

std::optional<Outcome> read_outcome(Files& files, RunId run) {
  return read_outcome_file(files.read_if_there(layout::outcome(run)), run);
}

}  // namespace myelin
