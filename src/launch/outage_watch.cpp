#include "launch/outage_watch.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "control/founding/quorum.h"

namespace myelin {
namespace {

constexpr Nanos kTimeToLoadLog = 20 * kSecond;
constexpr Nanos kTimeToTakeOver = kSecond;
constexpr Nanos kTimeToElect = 5 * kSecond;
constexpr int kMinutesToBoot = 5;

}  // namespace

std::string command_line(const char* verb, const std::string& folder, const std::vector<std::string>& gone) {
  std::string line = fmt::format("myelin {} {}", verb, shell_word(folder));
  for (const std::string& name : gone) line += " --without " + name;
  return line;
}

std::string resume_line(const RunFolder& folder, const std::vector<std::string>& gone, Tick end) {
  std::string line = command_line("resume", folder.path(), gone);
  if (end != folder.manifest().ordered_end())
    line += fmt::format(" --ticks {}", end - first_counted_tick(*folder.setup()));
  return line;
}

std::string OutageWatch::reason_to_give_up(const Look& look, Nanos now) {
  waiting_since_ = look.led && look.stranded.empty() ? kNever : std::min(waiting_since_, now);
  lost_since_ = !look.led && look.members_without_log >= 2 ? std::min(lost_since_, now) : kNever;
  if (now - kTimeToLoadLog > lost_since_)
    return "two members of the input log no longer have it; `myelin stop` ends the run with what is left";
  if (now - kMinutesToBoot * (60 * kSecond) <= waiting_since_) return {};
  return fmt::format(
      "{} for {} minutes; once the nodes are back, `myelin resume` goes on",
      look.led ? "no holder of module " + look.stranded + " has answered" : "the input log has had no leader",
      kMinutesToBoot);
}

bool OutageWatch::should_found(bool stuck, Nanos now) {
  stuck_since_ = stuck ? std::min(stuck_since_, now) : kNever;
  return now - kTimeToElect > stuck_since_;
}

std::string OutageWatch::advice(bool led, const std::vector<std::string>& silent, const std::string& resume,
                                Nanos now) {
  stalled_since_ = led || silent.empty() ? kNever : std::min(stalled_since_, now);
  advised_ = advised_ && !led;
  if (now - kTimeToTakeOver <= stalled_since_ || std::exchange(advised_, true)) return {};
  return fmt::format(
      "nothing is saved until the input log hears from {}. The run goes on by itself then. Otherwise end "
      "this command. {}",
      fmt::join(silent, " and "), only_if_gone(resume, silent));
}

}  // namespace myelin
