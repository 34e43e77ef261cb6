#include "store/node_files.h"

#include "base/codec.h"
#include "platform/record_file.h"
#include "store/layout.h"

namespace myelin {
namespace {

template <class T>
void write_value(Files& files, const std::string& path, FileKind kind, Digest salt, const T& value) {
  files.replace(path, single_record_file(kind, encode(value), salt));
}

template <class T>
std::optional<T> read_value(Files& files, const std::string& path, FileKind kind, Digest salt) {
  if (!files.exists(path)) return std::nullopt;
  const Bytes file = files.read(path);
  const auto record = single_record(file, kind, salt);
  return record ? std::optional(decode<T>(*record)) : std::nullopt;
}

}  // namespace

void write_setup(Files& files, RunId run, ByteView setup_file) {
  // A full disk should not keep a node from a run that it already has.
  if (!read_setup(files, run)) files.replace(layout::setup(run), setup_file);
  if (read_current_run(files) != run) write_current_run(files, run);
}

void write_current_run(Files& files, RunId run) {
  write_value(files, layout::kCurrent, FileKind::kCurrentRun, 0, run);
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
  return read_value<RunId>(files, layout::kCurrent, FileKind::kCurrentRun, 0);
}

void write_outcome(Files& files, RunId run, const Outcome& outcome) {
  write_value(files, layout::outcome(run), FileKind::kOutcome, run, outcome);
}

std::optional<Outcome> read_outcome(Files& files, RunId run) {
  return read_value<Outcome>(files, layout::outcome(run), FileKind::kOutcome, run);
}

}  // namespace myelin
