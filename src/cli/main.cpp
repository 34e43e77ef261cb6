#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>

#include "base/errors.h"
#include "base/printable.h"
#include "cli/cluster_command.h"
#include "cli/delete_command.h"
#include "cli/demo_command.h"
#include "cli/digest_command.h"
#include "cli/export_command.h"
#include "cli/fork_command.h"
#include "cli/gather_command.h"
#include "cli/import_command.h"
#include "cli/node_commands.h"
#include "cli/reclaim_command.h"
#include "cli/report_command.h"
#include "cli/rover_command.h"
#include "cli/run_commands.h"
#include "cli/status_command.h"
#include "cli/verify_command.h"
#include "cli/view_command.h"
#include "fork/dropped_record.h"
#include "launch/interrupts.h"
#include "platform/posix/descriptor_budget.h"

namespace {

constexpr int kFailed = 1;
constexpr int kBadInput = 2;

int complain(const std::string& message, int status) {
  std::cerr << "myelin: " + myelin::printable_lines(message) + "\n";
  return status;
}

// Whoever started this process may have left it in a state that would spoil its results.
void undo_inherited_state() {
  std::signal(SIGCHLD, SIG_DFL);  // or no child's status can be had
  // A file would get the number of a closed one, and with it the messages. Results still fail to be written.
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(standard, F_GETFD) < 0) ::open("/dev/null", standard == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
  myelin::posix::raise_descriptor_limit();
}

// For a parent that ignores SIGCHLD, and so cannot wait for it.
void tell_status_at_exit() {
  on_exit([](int status, void*) { std::cerr << "myelin ends with status " + std::to_string(status) + "\n"; },
          nullptr);
}

}  // namespace

int main(int argc, char** argv) {
  using namespace myelin;
  undo_inherited_state();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("myelin"));
  spdlog::set_level(spdlog::level::err);
  recompute_dropped_ticks();

  CLI::App app("Runs a spiking brain in real time on many machines, and loses no spike when one fails.",
               "myelin");
  app.set_version_flag("--version", "myelin " MYELIN_VERSION);
  app.add_option_function<pid_t>("--end-with", end_with)->group("");  // for the Python package
  app.add_flag_callback("--tell-status", tell_status_at_exit)->trigger_on_parse()->group("");
  app.require_subcommand(0, 1);
  for (const auto add :
       {add_demo_command,    add_check_command,   add_run_command,    add_replay_command, add_resume_command,
        add_fork_command,    add_stop_command,    add_status_command, add_export_command, add_digest_command,
        add_verify_command,  add_report_command,  add_view_command,   add_gather_command, add_delete_command,
        add_reclaim_command, add_cluster_command, add_node_command,   add_keygen_command, add_import_command,
        add_rover_command,   add_feeder_command}) {
    add(app);
  }

  try {
    app.parse(argc, argv);
    if (app.get_subcommands().empty()) {
      std::cerr << app.help();
      return kBadInput;
    }
    return std::cout.flush() ? 0 : complain("cannot write to standard output", kFailed);
  } catch (const CLI::RuntimeError& silent) {
    return silent.get_exit_code();
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::ParseError& error) {
    return complain(std::string(error.what()) + "; --help lists what is accepted", kBadInput);
  } catch (const InputError& error) {
    return complain(error.what(), kBadInput);
  } catch (const std::exception& error) {
    return complain(error.what(), kFailed);
  }
}
