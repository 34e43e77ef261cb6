// Other instances of this program, started by this one.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "launch/unique_fd.h"

namespace myelin {

// Runs this program with its output appended to `log`, in a session of its own so that the terminal's
// signals do not reach it. The child holds a lock on `log` for as long as it lives.
pid_t spawn_self(const std::vector<std::string>& arguments, const std::filesystem::path& log);

// Gives this process the output and the lock that spawn_self() gives a child.
void write_output_to(const std::filesystem::path& log);

// While the result is open, writer_of() gives this process for that file, unless another has it.
UniqueFd stand_as_writer_of(const std::filesystem::path& file);

// The live process that has the lock of one that was spawned with this log, by whichever parent. It may be a
// stranger, which the next two tell apart.
std::optional<pid_t> writer_of(const std::filesystem::path& log);
// Under this very name, and not through a linked copy of the folder.
bool has_output_in(pid_t process, const std::filesystem::path& log);
std::string last_argument_of(pid_t process);

struct Exit {
  bool failed = false;  // by its own doing: it was neither killed nor asked to end
  bool succeeded = false;
  std::string description;
};

// Does not wait: empty while the child lives.
std::optional<Exit> reap(pid_t child);

std::string last_lines(const std::filesystem::path& log);

}  // namespace myelin
