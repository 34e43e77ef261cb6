#include "client/stream_reader.h"

#include <numeric>
#include <set>

#include "client/certain_progress.h"
#include "client/names.h"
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
    : session_(std::make_shared<Session>(folder)),
      follow_(follow),
      progress_(certain_progress(*session_, follow || RunClaim::stands(folder.path()), to)) {}

StreamReader::Handle StreamReader::open(RecordStream::Request request) {
  request.waits_with_run = follow_;
  return session_->change([&](Client& client) { return client.read(request); });
}

bool StreamReader::wait(const Handle& stream, Nanos timeout) { return session_->wait_for(*stream, timeout); }

std::optional<ItemRange> StreamReader::next(const Handle& stream) { return session_->take(*stream, kNever); }

}  // namespace myelin
