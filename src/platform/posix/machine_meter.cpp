#include "platform/posix/machine_meter.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace myelin::posix {
namespace {

constexpr Nanos kTimesGap = 100 * kMillisecond;
constexpr std::uint64_t kUseGapMs = 450;

std::uint64_t kernel_ms(std::uint64_t clock_ticks) { return clock_ticks * 1000 / ::sysconf(_SC_CLK_TCK); }

cpu_set_t allowed_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

std::uint32_t name_of(const cpu_set_t& cores) {
  std::string name;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> name;
  name.append(reinterpret_cast<const char*>(&cores), sizeof cores);
  return static_cast<std::uint32_t>(std::hash<std::string>()(name)) | 1U;
}

// proc_stat(5): "cpu3 user nice system idle iowait irq softirq steal ...", after a line with their sums.
void read_cores(const cpu_set_t& cores, MachineUse& use) {
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);
  while (std::getline(file, line) && line.starts_with("cpu")) {
    char* next = line.data() + 3;
    const std::uint64_t core = std::strtoull(next, &next, 10);
    std::array<std::uint64_t, 8> ticks{};
    for (std::uint64_t& field : ticks) field = std::strtoull(next, &next, 10);
    if (!CPU_ISSET(core, &cores)) continue;
    use.idle_ms += kernel_ms(ticks[3] + ticks[4]);
    use.stolen_ms += kernel_ms(ticks[7]);
  }
}

// proc_pid_stat(5): "id (name) state", ten other fields, and the times in the program and in the kernel.
void read_thread(const std::filesystem::path& folder, MachineUse& use) {
  std::string line;
  std::getline(std::ifstream(folder / "stat"), line);
  const std::size_t name_end = line.rfind(')');
  if (name_end == std::string::npos) return;
  const std::string_view name = std::string_view(line).substr(line.find('(') + 1);
  char* next = line.data() + name_end + 3;
  std::array<std::uint64_t, 12> fields{};
  for (std::uint64_t& field : fields) field = std::strtoull(next, &next, 10);
  const std::uint64_t own = kernel_ms(fields[10]);
  const std::uint64_t kernel = kernel_ms(fields[11]);
  if (std::stoi(line) == ::getpid()) {
    use.logs_ms += own + kernel;
  } else if (name.starts_with("compute-")) {
    use.computing_ms += own;
    use.sending_ms += kernel;
  } else if (name.starts_with("receive")) {
    use.receiving_ms += own + kernel;
  } else {
    (name.starts_with("disk-") ? use.disk_ms : use.jobs_ms) += own + kernel;
  }
}

void read_process(MachineUse& use) {
  std::error_code unreadable;
  for (std::filesystem::directory_iterator thread("/proc/self/task", unreadable), end; thread != end;
       thread.increment(unreadable))
    read_thread(thread->path(), use);
  std::ifstream traffic("/proc/self/io");
  for (std::string word; traffic >> word && word != "write_bytes:";) {
  }
  traffic >> use.written_kb;
  use.written_kb /= 1000;
}

}  // namespace

MachineMeter::MachineMeter(std::function<void(MachineTimes&)> add_times,
                           std::function<void(MachineUse&)> add_use)
    : add_times_(std::move(add_times)),
      add_use_(std::move(add_use)),
      cores_(allowed_cores()),
      core_set_(name_of(cores_)) {}

const MachineTimes& MachineMeter::times() {
  renew();
  return taken_.times;
}

const MachineUse& MachineMeter::use() {
  renew();
  return taken_.use;
}

void MachineMeter::renew() {
  for (const Readings& readings : fresh_.take()) taken_ = readings;
  const Nanos now = monotonic_now();
  if (now < renew_at_) return;
  renew_at_ = now + kTimesGap;
  thread_.submit([this] { read(); });
}

void MachineMeter::read() {
  const Nanos now = monotonic_now();
  MachineUse use{.wall_ms = static_cast<std::uint64_t>(now / kMillisecond)};
  read_cores(cores_, use);
  made_.times = {.at = now,
                 .cores = static_cast<std::uint32_t>(CPU_COUNT(&cores_)),
                 .stolen = static_cast<Nanos>(use.stolen_ms) * kMillisecond,
                 .core_set = core_set_};
  add_times_(made_.times);
  if (use.wall_ms >= made_.use.wall_ms + kUseGapMs) {
    read_process(use);
    add_use_(use);
    made_.use = use;
  }
  fresh_.leave(made_);
}

}  // namespace myelin::posix
