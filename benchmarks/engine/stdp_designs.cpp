// Designs for multiplicative STDP, on the traffic of `region --plastic`, in ns for each event. Targets and
// rows' values are given, and weights are in cache but for the reverse index. Needs AVX-512:
//   g++ -std=c++20 -O2 -march=native -ffp-contract=off stdp_designs.cpp
#include <immintrin.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <random>
#include <vector>

namespace {

constexpr int kBands = 16, kBand = 12'512, kTargets = kBands * kBand, kEvents = 34'304, kPeriod = 260;
constexpr double kRate = 0.0042, kTau = 20;

template <class T>
T* huge(std::size_t count) {
  void* memory = std::aligned_alloc(2 << 20, (count * sizeof(T) / (2 << 20) + 1) * (2 << 20));
  madvise(memory, count * sizeof(T), MADV_HUGEPAGE);
  return static_cast<T*>(std::memset(memory, 0, count * sizeof(T)));
}

struct Record {
  float trace;
  std::uint16_t spikes[6];
};
auto* bits = huge<std::uint64_t>(kTargets * 5);
auto* codes = huge<Record>(kTargets);
auto* ages = huge<Record>(kTargets);
auto* traces = huge<float>(kTargets);
auto* targets = huge<std::uint32_t>(kEvents);
auto* gaps = huge<std::uint32_t>(kEvents);
auto* scales = huge<float>(kEvents);
auto* weights = huge<std::uint16_t>(kEvents);
auto* sums = huge<std::uint32_t>(kBand);
float decay[1024];
long overflows = 0;

void add() {
  for (int event = 0; event < kEvents; ++event) sums[targets[event]] += weights[event];
}

void walk_bits(int first) {
  for (int event = 0; event < kEvents; ++event) {
    const std::uint64_t* words = bits + (first + targets[event]) * 5;
    float weight = weights[event];
    for (std::uint32_t word = 0; word * 64 < gaps[event]; ++word) {
      for (std::uint64_t set = words[word]; set != 0; set &= set - 1) {
        const std::uint32_t age = word * 64 + std::countr_zero(set);
        if (age < gaps[event]) weight += (65535 - weight) * 0.01F * decay[gaps[event] - age];
      }
    }
    weights[event] = weight - weight * traces[first + targets[event]] + 0.5F;
  }
  add();
}

template <bool kGathers, bool kCodes, int kSlots>
void use_records(int first) {
  const Record* records = (kCodes ? codes : ages) + first;
  for (int event = 0; event < kEvents; event += 16) {
    __m512i column[4];
    if constexpr (kGathers) {
      const __m512i index = _mm512_slli_epi32(_mm512_load_si512(targets + event), 2);
      for (int part = 0; part <= kSlots / 2; ++part)
        column[part] = _mm512_i32gather_epi32(index, reinterpret_cast<const int*>(records) + part, 4);
    } else {
      __m512i rows[4];
#pragma GCC unroll 4
      for (int row = 0; row < 4; ++row) {
        const auto at = [&](int block) {
          return _mm_load_si128(reinterpret_cast<const __m128i*>(records + targets[event + 4 * block + row]));
        };
        rows[row] = _mm512_inserti32x4(
            _mm512_inserti32x4(_mm512_inserti32x4(_mm512_castsi128_si512(at(0)), at(1), 1), at(2), 2), at(3),
            3);
      }
      const __m512i a = _mm512_unpacklo_epi32(rows[0], rows[1]), b = _mm512_unpacklo_epi32(rows[2], rows[3]);
      const __m512i c = _mm512_unpackhi_epi32(rows[0], rows[1]), d = _mm512_unpackhi_epi32(rows[2], rows[3]);
      column[0] = _mm512_unpacklo_epi64(a, b), column[1] = _mm512_unpackhi_epi64(a, b);
      column[2] = _mm512_unpacklo_epi64(c, d), column[3] = _mm512_unpackhi_epi64(c, d);
    }
    auto* stored = reinterpret_cast<__m256i*>(weights + event);
    const __m512 weight = _mm512_cvtepi32_ps(_mm512_cvtepu16_epi32(_mm256_load_si256(stored)));
    const __m512 scale = _mm512_load_ps(scales + event), room = 65535.0F - weight;
    const __m512i gap = _mm512_load_si512(gaps + event);
    __m512 gain = _mm512_setzero_ps();
    __mmask16 within = 0;
#pragma GCC unroll 6
    for (int slot = 0; slot < kSlots; ++slot) {
      const __m512i pair = column[1 + slot / 2];
      const __m512i value = slot % 2 ? _mm512_srli_epi32(pair, 16) : pair & _mm512_set1_epi32(65535);
      __m512 share;
      if constexpr (kCodes) {
        share = _mm512_castsi512_ps(
                    _mm512_add_epi32(_mm512_slli_epi32(value, 12), _mm512_set1_epi32(100 << 23))) *
                scale;
        within = _mm512_cmp_ps_mask(share, _mm512_set1_ps(0.97F), _CMP_LT_OQ);
      } else {
        within = _mm512_cmplt_epi32_mask(value, gap);
        const __m512 x = _mm512_cvtepi32_ps(_mm512_sub_epi32(value, gap)) * 0.0721F,
                     r = _mm512_reduce_ps(x, 8);
        share = _mm512_scalef_ps((((0.00967F * r + 0.0559F) * r + 0.2402F) * r + 0.6931F) * r + 1.0F, x - r);
      }
      gain = _mm512_mask_add_ps(gain, within, gain, share * 0.01F * (room - gain));
    }
    overflows += std::popcount(static_cast<unsigned>(within));
    const __m512 after = (weight + gain) * (1.0F - _mm512_castsi512_ps(column[0])) + 0.5F;
    _mm256_store_si256(stored, _mm512_cvtusepi32_epi16(_mm512_cvttps_epi32(after)));
  }
  add();
}

// A spike of a target goes through its 650 synapses, which lie anywhere among 130 million.
auto* all_weights = huge<std::uint16_t>(130'000'000);
auto* reverse_index = huge<std::uint32_t>(130'000'000);
void use_reverse_index(int first) {
  static std::minstd_rand random;
  for (int event = 0; event < kEvents; ++event)
    weights[event] = weights[event] * (1 - traces[first + targets[event]]) + 0.5F;
  add();
  for (int spike = 0; spike < kEvents / 650; ++spike) {
    const std::uint32_t* places = reverse_index + random() % 199'999 * 650;
    for (int index = 0; index < 650; ++index) {
      __builtin_prefetch(all_weights + places[index + 32]);
      std::uint16_t& weight = all_weights[places[index]];
      weight += (65535 - weight) * traces[places[index] / 1000] + 0.5F;
    }
  }
}

}  // namespace

int main() {
  std::mt19937 random(1);
  std::geometric_distribution<int> interval(kRate);
  for (int age = 0; age < 1024; ++age) decay[age] = std::exp(-age / kTau);
  const auto code_of = [](int age) {
    return std::min<long>(
        (std::bit_cast<std::uint32_t>(std::exp(std::min(age, 600) / 20.0F)) >> 12) - (127 << 11), 65535);
  };
  for (int target = 0; target < kTargets; ++target) {
    for (int slot = 0, age = interval(random); slot < 6; ++slot, age += 1 + interval(random)) {
      if (age < 320) bits[target * 5 + age / 64] |= 1ULL << age % 64;
      ages[target].spikes[slot] = age, codes[target].spikes[slot] = code_of(age);
      ages[target].trace = codes[target].trace = traces[target] += 0.01 * std::exp(-age / kTau);
    }
  }
  for (int event = 0, gap = 0; event < kEvents; ++event) {
    if (event % 21 == 0) gap = std::min(1 + interval(random), kPeriod);
    targets[event] = random() % kBand, gaps[event] = gap, scales[event] = std::ldexp(decay[gap], 27),
    weights[event] = 32768;
  }
  for (int place = 0; place < 130'000'000; ++place) reverse_index[place] = random() % 130'000'000;
  const std::pair<const char*, void (*)(int)> designs[] = {{"adds alone", [](int) { add(); }},
                                                           {"reverse index", use_reverse_index},
                                                           {"bits, one synapse at a time", walk_bits},
                                                           {"6 ages, loads", use_records<false, false, 6>},
                                                           {"6 codes, gathers", use_records<true, true, 6>},
                                                           {"6 codes, loads", use_records<false, true, 6>},
                                                           {"4 codes, loads", use_records<false, true, 4>},
                                                           {"2 codes, loads", use_records<false, true, 2>}};
  std::vector<std::vector<double>> times(std::size(designs));
  std::vector<long> overflowed(std::size(designs));
  for (int round = 0; round < 41; ++round) {
    for (std::size_t index = 0; index < std::size(designs); ++index) {
      overflows = 0;
      const auto begun = std::chrono::steady_clock::now();
      for (int band = 0; band < 4 * kBands; ++band) designs[index].second(band % kBands * kBand);
      times[index].push_back(
          std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - begun).count() /
          (4 * kBands * kEvents));
      overflowed[index] = overflows;
    }
  }
  for (std::size_t index = 0; index < std::size(designs); ++index) {
    std::ranges::sort(times[index]);
    std::printf("%-28s best %.2f median %.2f, %.2f%% overflow\n", designs[index].first, times[index][0],
                times[index][20], 100.0 * overflowed[index] / (4 * kBands * kEvents));
  }
}
