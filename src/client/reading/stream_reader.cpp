#include "client/stream_reader.h"

#include <numeric>
#include <set>

#include "client/names.h"
#include "client/reading/certain_progress.h"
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

StreamReader::StreamReader(const RunFolder& folder, bool follow, Tick to)
    : session_(std::make_shared<Session>(folder, Session::Nodes::kThatAReaderNeeds)),
      follow_(follow),
      progress_(certain_progress(*session_, follow || RunClaim::stands(folder.path()), to)) {}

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
  return session_->change([&](Client& client) { return client.read(request); });
}

bool StreamReader::wait(const Handle& stream, Nanos timeout) { return session_->wait_for(*stream, timeout); }

std::optional<ItemRange> StreamReader::next(const Handle& stream) { return session_->take(*stream, kNever); }

}  // namespace myelin
