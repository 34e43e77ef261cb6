#include "cli/demo_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/text.h"
#include "cli/launch.h"
#include "cli/number_option.h"
#include "client/connection.h"
#include "model/load.h"
#include "rover/demo_brain.h"
#include "rover/learning_brain.h"
#include "rover/picture.h"

namespace myelin {
namespace {

constexpr Tick kDemoTicks = 20'000;
constexpr Tick kMinute = 60'000;
constexpr Tick kLearningTicks = 5 * kMinute;
constexpr std::uint32_t kMostDemoNeurons = 1'000'000;

struct DemoOptions {
  LaunchOptions launch{.ticks = kDemoTicks};
  std::optional<std::uint32_t> neurons;
  bool learn = false;
  bool cut = false;
  bool print_model = false;
};

std::filesystem::path fresh_folder() {
  for (int number = 1;; ++number) {
    std::filesystem::path folder = fmt::format("runs/demo-{}", number);
    if (!std::filesystem::exists(folder)) return folder;
  }
}

void print_suggestions(const DemoOptions& options) {
  const std::filesystem::path& run = options.launch.out;
  const std::string folder = shell_word((run.native().starts_with('-') ? "." / run : run).string());
  const std::string_view part = options.learn ? "the reward" : "the path from thalamus to cortex";
  fmt::print("\nTry next:\n  myelin demo{}", options.learn ? " --learn" : "");
  options.cut ? fmt::print("    # with {} intact\n", part) : fmt::print(" --cut    # cut {}\n", part);
  fmt::print("  myelin report {}\n  myelin export {} {} | head\n", folder, folder,
             options.learn ? "synapses" : "spikes --module motor0");
}

void print_summary(const DemoOptions& options) {
  const std::filesystem::path& run = options.launch.out;
  Connection connection = connect(run);
  const Progress progress = connection.progress();
  const Tick first = connection.setup().options.first_tick;
  const Tick ticks = progress.saved - first;
  const std::optional<RoverFigures> rover = read_figures(run, progress.saved);
  if (ticks == 0 || !rover) return;

  // Minutes of it would fill the arena.
  const Tick from = options.learn ? progress.saved - kMinute / 2 : first;
  if (from > first) fmt::print("The last {} s:\n", (progress.saved - from) / 1000);
  fmt::print("{}S start   . path   X collision   R rover   # pillar\n\n",
             draw_path(standard_arena(), read_path_between(run, from, progress.saved)));
  fmt::print("distance    {:.1f} m in {:.1f} s\n", rover->body.distance, ticks / 1000.0);
  fmt::print("collisions  {}\n", rover->body.collisions);
  if (options.learn)
    fmt::print("by minute   {}\n",
               fmt::join(collisions_by_period(run, first, progress.saved, kMinute), ", "));
  fmt::print("spikes      {}\n", progress.totals.activity.spikes);
  if (connection.setup().options.paced) {
    fmt::print("overruns    {} of {} ticks\n", progress.totals.overrun_ticks, ticks);
  }
  print_suggestions(options);
}

void run_demo(DemoOptions options) {
  const MachineOptions& machines = options.launch.machines;
  const DemoBrain brain{
      options.neurons.value_or(demo_neurons_for(machines.local_nodes() * local_threads(machines))),
      options.cut};
  const std::string text = options.learn ? learning_model(!options.cut) : demo_model(brain);
  if (options.print_model) {
    fmt::print("{}", text);
    return;
  }
  if (options.launch.out.empty()) options.launch.out = fresh_folder();
  options.launch.rover = true;
  options.launch.model_name = "the demo";
  if (options.learn) {
    fmt::print(stderr, "The rover {}.",
               options.cut ? "drives with its reward cut" : "learns from its bumper to keep off the walls");
  } else {
    fmt::print(stderr, "A brain of 40 modules with {} neurons each steers the rover{}.", brain.neurons,
               brain.cut ? ", its visual path cut" : "");
  }
  fmt::print(stderr, " The run is kept in {}.\n", options.launch.out.string());
  const bool complete = launch(parse_model(text, "demo.toml"), text, options.launch);
  // A run that was stopped before it began has left no folder.
  if (RunFolder::holds_run(options.launch.out)) print_summary(options);
  exit_unless(complete);
}

}  // namespace

void add_demo_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("demo", "Run a 40-module brain that steers the built-in rover");
  const auto options = std::make_shared<DemoOptions>();
  add_launch_options(*command, options->launch);
  add_number(*command, "--neurons", options->neurons, kLeastDemoNeurons, kMostDemoNeurons,
             "In each module (default: what this machine's cores hold)");
  command
      ->add_flag("--learn", options->learn,
                 "Run a small brain that learns to steer from reward, for 5 minutes")
      ->excludes("--neurons");
  command->add_flag("--cut", options->cut,
                    "Cut the steering path between thalamus and cortex, or the reward of --learn");
  command->add_flag("--print-model", options->print_model, "Print the brain's model file, and run nothing");
  command->callback([options, command] {
    // On a few cores, the links of a second computing copy would cost real time however small the modules.
    MachineOptions& machines = options->launch.machines;
    if (!options->learn && command->count("--copies") == 0 && machines.cluster.empty() &&
        local_threads(machines) == 1) {
      machines.copies = 1;
    }
    if (options->learn && command->count("--ticks") == 0) options->launch.ticks = kLearningTicks;
    run_demo(*options);
  });
}

}  // namespace myelin
