#include "consensus/log_writer.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "consensus/kept_log.h"

namespace myelin::consensus {
namespace {

constexpr Nanos kRetryAfter = 2 * kSecond;
// Longer than the gap between a live run's entries, which carry the commit mark for free.
constexpr Nanos kCommitMarkWait = 5 * kMillisecond;

}  // namespace

LogWriter::LogWriter(Host& host, const LogOptions& options, std::function<void(LoadedLog)> loaded)
    : host_(host),
      self_(options.self),
      nodes_(options.nodes),
      file_(options.folder, options.salt),
      loaded_(std::move(loaded)) {
  load();
}

Nanos LogWriter::poll(LogState& state, Nanos now) {
  if (busy_ && !hangs_ && host_.disk_overdue(DiskLane::kInputLog) > 0) {
    hangs_ = true;
    spdlog::error("input log: node {} stops voting: its disk does not answer", self_);
  }
  if (busy_) return kNever;
  if (failed() && now < retry_at_) return retry_at_;
  if (loaded_) {
    load();
    return kNever;
  }
  if (state.commit_mark() > synced_.commit) commit_due_at_ = std::min(commit_due_at_, now + kCommitMarkWait);
  const Nanos due = std::min(commit_due_at_, rewrite_at_);
  if (!touched_ && !state.changed() && !failed() && now < due) return due;
  write(state, !appendable_ || now >= rewrite_at_);
  return kNever;
}

void LogWriter::load() {
  busy_ = true;
  lifeline_.on_disk(
      host_, DiskLane::kInputLog,
      [file = file_, nodes = nodes_](Files& files) { return file.load(files, nodes); },
      [this](LoadedLog log, const std::string& error) {
        if (finish(error)) std::exchange(loaded_, nullptr)(std::move(log));
      });
}

void LogWriter::write(LogState& state, bool whole) {
  const LogIndex changed = state.take_changed();
  whole = whole || changed < state.first();
  // The whole log may take many ticks to copy, so that is left to the disk's thread.
  auto log = whole ? std::make_shared<const LogState>(state) : nullptr;
  auto record = std::make_shared<LogRecord>(LogRecord{state, whole ? Suffix() : state.suffix(changed)});
  record->marks.commit = state.commit_mark();
  touched_ = false;
  commit_due_at_ = kNever;
  if (whole) rewrite_at_ = kNever;
  busy_ = true;
  lifeline_.on_disk(
      host_, DiskLane::kInputLog,
      [record, log, file = file_, afresh = !appendable_](Files& files) {
        log ? file.replace(files, record->marks, *log)
            : file.extend(files, {record->marks, std::move(record->suffix)});
        if (afresh) drop_damaged_kept_log(files, file, *log);
        return record->marks;
      },
      [this](Marks marks, const std::string& error) {
        appendable_ = finish(error);
        if (appendable_) synced_ = std::move(marks);
      });
}

bool LogWriter::finish(const std::string& error) {
  busy_ = false;
  const bool had_failed = failed();
  hangs_ = false;
  error_ = error;
  if (failed() && !had_failed) spdlog::error("input log: node {} stops voting: {}", self_, error);
  if (!failed() && had_failed) spdlog::info("input log: the disk of node {} works again", self_);
  if (failed()) retry_at_ = host_.now() + kRetryAfter;
  return !failed();
}

}  // namespace myelin::consensus
