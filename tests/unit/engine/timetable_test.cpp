#include "engine/inputs/timetable.h"

#include <gmock/gmock.h>

#include <random>

namespace myelin::engine {
namespace {

TEST(Timetable, FindsThoseThatAreOnInTheirOrder) {
  std::minstd_rand random(1);
  const auto below = [&](Tick limit) { return static_cast<Tick>(random() % limit); };
  for (const std::uint32_t count : {0, 1, 2, 7, 500}) {
    std::vector<Stimulus> stimuli(count);
    std::vector<Timetable::Entry> entries;
    for (std::uint32_t index = 0; index < count; ++index) {
      Stimulus& stimulus = stimuli[index];
      stimulus.start = below(300);
      if (below(20) != 0) stimulus.stop = stimulus.start + 1 + below(1 + below(40));
      if (stimulus.stop < INT64_MAX && below(20) == 0) stimulus.every = 40 + below(30);
      entries.push_back({&stimulus, index});
    }
    const Timetable timetable(entries);
    for (Tick tick = 0; tick < 500; ++tick) {
      std::vector<std::uint32_t> expected;
      for (std::uint32_t index = 0; index < count; ++index) {
        if (stimuli[index].is_on(tick)) expected.push_back(index);
      }
      ASSERT_THAT(timetable.on(tick), testing::ElementsAreArray(expected)) << tick;
    }
  }
}

}  // namespace
}  // namespace myelin::engine
