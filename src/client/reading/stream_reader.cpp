#include "client/stream_reader.h"

#include <numeric>
#include <set>

#include "client/names.h"
#include "client/reading/certain_progress.h"
#include "client/reading/dropped_ticks.h"
#include "client/session.h"

namespace myelin {

std::vector<ModuleId> select_modules(const Model& model, const std::vector<std::string>& names) {
  std::set<ModuleId> named;
  for (const std::string& name : names) named.insert(index_by_name(model.modules, "module", name));
  if (!named.empty()) return {named.begin(), named.end()};
  std::vector<ModuleId> all(model.modules.size());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

struct StreamReader::Dropped {
  RunFolder run;
  std::set<ModuleId> opened{};
  std::unique_ptr<DroppedTicks> ticks{};
};

StreamReader::StreamReader(const RunFolder& folder, bool follow, Tick to)
    : session_(std::make_shared<Session>(folder, Session::Nodes::kThatAReaderNeeds)),
      follow_(follow),
      progress_(certain_progress(*session_, follow || RunClaim::stands(folder.path()), to)) {
  if (folder.setup()->options.keep > 0 && DroppedTicks::make != nullptr)
    dropped_ = std::make_shared<Dropped>(folder);
}

bool StreamReader::catch_up(Tick to) {
  try {
    if (session_->outdated()) return false;
    if (progress_.saved >= to) return true;
    const Nanos asked = session_->look([](Client&, Nanos now) { return now; });
    session_->change([](Client& client) { client.cluster().refresh_all(); });
    session_->wait([&](Client& client) { return client.cluster().current_as_of(asked); }, kSecond);
    progress_ = session_->look([](Client& client, Nanos) { return client.cluster().progress(); });
    return progress_.saved >= to;
  } catch (const RunError&) {
    return false;
  }
}

void StreamReader::require_inputs(Tick to) const {
  const std::string doubt =
      session_->look([&](Client& client, Nanos) { return client.cluster().doubt_of_inputs(to); });
  if (!doubt.empty()) throw RunError(doubt);
}

StreamReader::Handle StreamReader::open(RecordStream::Request request) {
  request.waits_with_run = follow_;
  if (dropped_ && request.stream != kLogStream) dropped_->opened.insert(request.stream);
  return session_->change([&](Client& client) { return client.read(request); });
}

bool StreamReader::wait(const Handle& stream, Nanos timeout) {
  const auto began = std::chrono::steady_clock::now();
  if (!session_->wait_for(*stream, timeout)) return false;
  while (dropped_) {
    const std::optional<Tick> chunk = session_->look([&](Client&, Nanos) { return stream->dropped(); });
    if (!chunk) break;
    if (!dropped_->ticks) dropped_->ticks = DroppedTicks::make(dropped_->run);
    if (auto items = dropped_->ticks->approach(stream->stream(), *chunk, dropped_->opened)) {
      session_->change([&](Client&) { stream->supply(*chunk, std::move(*items)); });
    } else if ((std::chrono::steady_clock::now() - began).count() >= timeout) {
      return false;
    }
  }
  return true;
}

std::optional<ItemRange> StreamReader::next(const Handle& stream) {
  if (dropped_) wait(stream, kNever);
  return session_->take(*stream, kNever);
}

}  // namespace myelin
