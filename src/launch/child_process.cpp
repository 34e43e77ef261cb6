#include "launch/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>

#include "base/errors.h"
#include "launch/unique_fd.h"

namespace myelin {
namespace {

constexpr const char* kSelf = "/proc/self/exe";  // still this program after its file was replaced

UniqueFd open_log(const std::filesystem::path& log) {
  UniqueFd output(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
  if (output.get() < 0)
    throw RunError(fmt::format("cannot write {}: {}", log.string(), std::strerror(errno)));
  return output;
}

// Closing any descriptor of a file drops the process's lock on it, so the others must be closed by now.
void lock_output(int output = STDERR_FILENO) {
  struct flock lock = {.l_type = F_WRLCK};
  fcntl(output, F_SETLK, &lock);
}

// Between fork and exec, so only calls that are safe in a signal handler.
[[noreturn]] void become_child(int log, char* const* arguments) {
  setsid();
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  lock_output();
  execv(kSelf, arguments);
  _exit(127);
}

std::filesystem::path output_of(pid_t process) {
  return fmt::format("/proc/{}/fd/{}", process, STDERR_FILENO);
}

// A hard-linked copy of a folder shares its locks. False where that cannot be seen, as from a container.
bool writes_in_another_folder(pid_t process, const std::filesystem::path& log) {
  std::error_code unknown;
  if (!equivalent(output_of(process), log, unknown)) return false;
  const std::filesystem::path its = read_symlink(output_of(process), unknown).parent_path();
  const std::filesystem::path this_one = canonical(log, unknown).parent_path();
  return !unknown && is_directory(its, unknown) && !equivalent(its, this_one, unknown);
}

}  // namespace

pid_t spawn_self(const std::vector<std::string>& arguments, const std::filesystem::path& log) {
  std::vector<char*> pointers{program_invocation_name};
  for (const std::string& argument : arguments) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);
  const UniqueFd output = open_log(log);
  const pid_t child = fork();
  if (child < 0) throw RunError(fmt::format("cannot start a process: {}", std::strerror(errno)));
  if (child == 0) become_child(output.get(), pointers.data());
  return child;
}

void write_output_to(const std::filesystem::path& log) {
  dup2(open_log(log).get(), STDERR_FILENO);
  dup2(STDERR_FILENO, STDOUT_FILENO);
  lock_output();
}

UniqueFd stand_as_writer_of(const std::filesystem::path& file) {
  UniqueFd output = open_log(file);
  lock_output(output.get());
  return output;
}

std::optional<pid_t> writer_of(const std::filesystem::path& log) {
  const UniqueFd file(open(log.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct flock lock = {.l_type = F_RDLCK};
  // The id is 0 for a process that this one cannot see.
  if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK || lock.l_pid <= 0) return {};
  if (writes_in_another_folder(lock.l_pid, log)) return {};
  return lock.l_pid;
}

bool has_output_in(pid_t process, const std::filesystem::path& log) {
  std::error_code unknown;
  const auto output = read_symlink(output_of(process), unknown);
  return output.filename() == log.filename() && equivalent(output.parent_path(), log.parent_path(), unknown);
}

std::string last_argument_of(pid_t process) {
  std::ifstream arguments(fmt::format("/proc/{}/cmdline", process));
  std::string last;
  for (std::string next; std::getline(arguments, next, '\0');) last = next;
  return last;
}

std::optional<Exit> reap(pid_t child) {
  int status = 0;
  if (waitpid(child, &status, WNOHANG) == 0) return {};
  if (WIFEXITED(status)) {
    const int code = WEXITSTATUS(status);
    return Exit{
        .failed = code != 0, .succeeded = code == 0, .description = fmt::format("exit status {}", code)};
  }
  return Exit{.failed = WTERMSIG(status) != SIGKILL, .description = strsignal(WTERMSIG(status))};
}

std::string last_lines(const std::filesystem::path& log) {
  constexpr std::size_t kLines = 5;
  std::ifstream in(log);
  std::deque<std::string> lines;
  for (std::string line; std::getline(in, line);) {
    lines.push_back("  " + line);
    if (lines.size() > kLines) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace myelin
