#include "launch/child.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <thread>

#include "base/errors.h"
#include "launch/interrupts.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

constexpr Nanos kFirstBackoff = 50 * kMillisecond;
constexpr Nanos kSoon = 10 * kSecond;
constexpr int kMostFailures = 5;
constexpr int kMostKills = 20;  // as by the kernel, when memory is short
constexpr Nanos kTimeToEnd = 10 * kSecond;

using Survivors = std::function<std::vector<pid_t>()>;

void await(const Survivors& survivors, Nanos timeout, bool (*gives_up)() = impatient) {
  const Nanos deadline = monotonic_now() + timeout;
  while (!survivors().empty() && monotonic_now() < deadline && !gives_up()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

void end_all(const Survivors& survivors) {
  for (const pid_t process : survivors()) {
    kill(process, SIGTERM);
    kill(process, SIGCONT);
  }
  await(survivors, kTimeToEnd);
  for (const pid_t process : survivors()) kill(process, SIGKILL);
  // One that is in a call to a hung disk dies only when that returns, and does nothing more.
  await(survivors, kTimeToEnd, [] { return false; });
  for (const pid_t process : survivors())
    fmt::print(stderr, "process {} was killed and has not ended, as when its disk hangs\n", process);
}

// A process cannot say in its log that the disk is full.
std::string last_words(const std::filesystem::path& log) {
  constexpr std::uintmax_t kAsGoodAsFull = 64 << 10;
  const std::string lines = last_lines(log);
  std::string words = log.string() + (lines.empty() ? " is empty" : " ends with:\n" + lines);
  std::error_code unknown;
  if (std::filesystem::space(log.parent_path(), unknown).available < kAsGoodAsFull)
    words = fmt::format("The disk of {} is full, and {}", log.parent_path().string(), words);
  return words;
}

}  // namespace

Child::Child(std::string name, std::vector<std::string> arguments, std::filesystem::path log, bool essential,
             bool ends_with_run)
    : name_(std::move(name)),
      arguments_(std::move(arguments)),
      log_(std::move(log)),
      essential_(essential),
      ends_with_run_(ends_with_run) {}

std::optional<std::string> Child::tend(Tick saved) {
  if (pid_ != 0) {
    const std::optional<Exit> exit = reap(pid_);
    if (!exit) return {};
    std::string news = bury(*exit, saved);
    if (ends_with_run_ && exit->succeeded) return {};
    return news;
  }
  if (monotonic_now() >= due_) {
    pid_ = spawn_self(arguments_, log_);
    started_ = monotonic_now();
  }
  return {};
}

std::string Child::bury(const Exit& exit, Tick saved) {
  const Nanos now = monotonic_now();
  pid_ = 0;
  failures_ = exit.failed && now - started_ < kSoon ? failures_ + 1 : 0;
  fruitless_deaths_ = saved == saved_at_death_ ? fruitless_deaths_ + 1 : 1;
  saved_at_death_ = saved;
  const bool stuck = essential_ || fruitless_deaths_ >= kMostFailures;
  if ((failures_ >= kMostFailures && stuck) || fruitless_deaths_ >= kMostKills) {
    throw RunError(fmt::format("{} keeps dying ({}). {}", name_, exit.description, last_words(log_)));
  }
  due_ = now + (kFirstBackoff << std::min(failures_, kMostFailures + 1));
  return fmt::format("{} ended ({}) and will be started again", name_, exit.description);
}

void Child::end(std::span<Child> children, Nanos grace) {
  const Survivors survivors = [&] {
    std::vector<pid_t> living;
    for (Child& child : children) {
      if (child.pid_ != 0 && reap(child.pid_)) child.pid_ = 0;
      if (child.pid_ != 0) living.push_back(child.pid_);
    }
    return living;
  };
  await(survivors, grace);
  end_all(survivors);
  for (Child& child : children) child.pid_ = 0;
}

void end_orphans(const std::vector<std::filesystem::path>& logs) {
  end_all([&] {
    std::vector<pid_t> living;
    for (const std::filesystem::path& log : logs) {
      if (const auto writer = writer_of(log); writer && has_output_in(*writer, log))
        living.push_back(*writer);
    }
    return living;
  });
}

void end_writer_of(const std::filesystem::path& file, const std::string& command) {
  const std::optional<pid_t> writer = writer_of(file);
  if (!writer || last_argument_of(*writer) != command) return;
  // Its lock may go before its sockets do, so this waits for the process itself.
  const UniqueFd process(static_cast<int>(syscall(SYS_pidfd_open, *writer, 0)));
  kill(*writer, SIGKILL);
  pollfd ended{.fd = process.get(), .events = POLLIN};
  if (process.get() >= 0) poll(&ended, 1, kTimeToEnd / kMillisecond);
}

// Its log may have been rotated or linked, and from another container its descriptors cannot be seen.
void end_writers_in(const std::filesystem::path& logs, pid_t also, const std::string& command) {
  end_all([&] {
    std::vector<pid_t> living;
    if (also > 0 && also != getpid() && last_argument_of(also) == command) living.push_back(also);
    std::error_code missing;
    for (const auto& log : std::filesystem::directory_iterator(logs, missing)) {
      if (const auto writer = writer_of(log);
          writer && *writer != also && last_argument_of(*writer) == command)
        living.push_back(*writer);
    }
    return living;
  });
}

}  // namespace myelin
