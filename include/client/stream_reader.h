// Blocking reads of the record, the same from live nodes as from their disks. Each reader has connections
// of its own, so that a chunk of spikes never delays a sensor. A reader is for one thread at a time.
#pragma once

#include "client/folder/run_folder.h"
#include "client/reading/record_stream.h"

namespace myelin {

class Session;

struct Selection {
  std::vector<std::string> modules;  // if empty, all
  Tick from = 0;
  Tick to = kNoEnd;
  bool follow = false;  // go on until the run ends, and not just through what is saved now
};

// In declared order, each once. Throws InputError for an unknown name.
std::vector<ModuleId> select_modules(const Model& model, const std::vector<std::string>& names);

class StreamReader {
 public:
  // Throws RunError if too few nodes answer to tell how far the run is, unless they know that it has saved
  // the ticks before `to`.
  explicit StreamReader(const RunFolder& folder, bool follow = false, Tick to = kNoEnd);

  // As it was when the reader was made, or last caught up.
  const Progress& progress() const { return progress_; }
  // Whether it now knows the ticks before `to` to be saved. If not, a new reader may know more.
  bool catch_up(Tick to);
  // Throws RunError if inputs for ticks before `to` may have been accepted, and cannot be given.
  void require_inputs(Tick to) const;

  using Handle = std::shared_ptr<RecordStream>;
  Handle open(RecordStream::Request request);
  // Nothing at the stream's end. Throws RunError.
  std::optional<ItemRange> next(const Handle& stream);
  // Whether next() would return within that time.
  bool wait(const Handle& stream, Nanos timeout);

 private:
  struct Dropped;

  std::shared_ptr<Session> session_;
  std::shared_ptr<Dropped> dropped_;  // null unless it recomputes such ticks
  bool follow_;
  Progress progress_;
};

}  // namespace myelin
