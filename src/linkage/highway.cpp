// What Highway's headers need of its library: which of their targets this processor and its kernel support.
#include <hwy/targets.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>

namespace hwy {
namespace {

std::int64_t disabled = 0;

// Each target needs the one before it.
std::int64_t targets_of_processor() {
  std::int64_t targets = HWY_EMU128 | HWY_SCALAR;
  __builtin_cpu_init();
  if (!(__builtin_cpu_supports("x86-64-v2") && __builtin_cpu_supports("aes") &&
        __builtin_cpu_supports("pclmul")))
    return targets;
  targets |= HWY_SSE4;
  if (!__builtin_cpu_supports("x86-64-v3")) return targets;
  targets |= HWY_AVX2;
  if (!__builtin_cpu_supports("x86-64-v4")) return targets;
  targets |= HWY_AVX3;
  const bool newer = __builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("vpclmulqdq") &&
                     __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vbmi2") &&
                     __builtin_cpu_supports("vaes") && __builtin_cpu_supports("avx512vpopcntdq") &&
                     __builtin_cpu_supports("avx512bitalg");
  return newer ? targets | HWY_AVX3_DL : targets;
}

}  // namespace

void DisableTargets(std::int64_t disabled_targets) { disabled = disabled_targets; }

std::int64_t SupportedTargets() { return targets_of_processor() & ~disabled; }

ChosenTarget& GetChosenTarget() {
  static ChosenTarget chosen;
  return chosen;
}

void Abort(const char* file, int line, const char* format, ...) {
  std::fprintf(stderr, "%s:%d: ", file, line);
  va_list arguments;
  va_start(arguments, format);
  std::vfprintf(stderr, format, arguments);
  va_end(arguments);
  std::abort();
}

}  // namespace hwy
