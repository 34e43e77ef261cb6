#include "store/ancestors.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/errors.h"
#include "store/layout.h"

namespace myelin {
namespace {

std::optional<Ancestor> ancestor_named(const std::string& name) {
  Ancestor ancestor;
  const char* last = name.data() + name.size();
  const char* dash = std::from_chars(name.data(), last, ancestor.end).ptr;
  if (dash == last || std::from_chars(dash + 1, last, ancestor.run, 16).ptr != last) return std::nullopt;
  return ancestor;
}

}  // namespace

std::vector<Ancestor> ancestors_of_fork(const Setup& parent, Tick at) {
  std::vector<Ancestor> line = parent.options.ancestors;
  line.push_back({parent.id, kMaxTick});
  std::vector<Ancestor> ancestors;
  for (Tick from = parent.options.first_tick; const Ancestor& ancestor : line) {
    const Tick end = std::min(ancestor.end, round_down(at, kChunkTicks));
    if (end > from) ancestors.push_back({ancestor.run, from = end});
  }
  return ancestors;
}

std::vector<std::string> ancestor_names(std::span<const Ancestor> ancestors) {
  std::vector<std::string> names;
  for (const auto& [run, end] : ancestors) names.push_back(fmt::format("{:013}-{:016x}", end, run));
  return names;
}

void note_ancestors(Files& files, RunId run, std::span<const Ancestor> ancestors) {
  for (const std::string& name : ancestor_names(ancestors)) {
    const std::string path = layout::ancestors(run) + '/' + name;
    if (!files.exists(path) || files.is_unsynced(path)) files.replace(path, {});
  }
}

void mend_ancestors(Files& files, const Setup& setup) {
  try {
    note_ancestors(files, setup.id, setup.options.ancestors);
  } catch (const DiskError& error) {
    spdlog::warn("{}", error.what());
  }
}

RunId writer_of(std::span<const Ancestor> ancestors, RunId run, Tick start) {
  const auto found = std::ranges::find_if(ancestors, [&](const Ancestor& one) { return start < one.end; });
  return found == ancestors.end() ? run : found->run;
}

RunId writer_of(Files& files, RunId run, StreamId stream, std::int64_t start) {
  if (stream == kLogStream || !files.exists(layout::ancestors(run))) return run;
  std::vector<Ancestor> ancestors;
  for (const std::string& name : files.list(layout::ancestors(run))) {
    if (const auto ancestor = ancestor_named(name)) ancestors.push_back(*ancestor);
  }
  return writer_of(ancestors, run, start);
}

}  // namespace myelin
