#include "protocol/archive_place.h"

#include <gmock/gmock.h>

namespace myelin {
namespace {

using History = ArchivePlace::History;

TEST(ArchivePlace, TicksThatAFoundingGaveUpAreLookedForUnderItsOwnGeneration) {
  myelin::Setup setup{.id = 0xab};
  EXPECT_FALSE(ArchivePlace::of(setup));
  setup.options.archive = "/share";
  setup.options.snapshots = {1000, 6000, 9500};
  setup.generation = 9;
  setup.foundings = {
      {.generation = 5, .saved = 9000}, {.generation = 7, .saved = 20'000}, {.generation = 9, .saved = 5000}};
  const ArchivePlace place = ArchivePlace::of(setup);
  EXPECT_EQ(place.folder, "/share/myelin-00000000000000ab");
  EXPECT_THAT(place.histories, testing::ElementsAre(History{0, 5000, 1}, History{5, 5000, 1},
                                                    History{7, 5000, 1}, History{9, kMaxTick, 3}));
}

TEST(ArchivePlace, TwoHoldersKeepAboutHalfOfTheChunksEach) {
  int kept = 0;
  for (Tick chunk = 0; chunk < 1000 * kChunkTicks; chunk += kChunkTicks) {
    EXPECT_NE(outranks("a", "b", 3, chunk), outranks("b", "a", 3, chunk));
    kept += outranks("a", "b", 3, chunk) ? 1 : 0;
  }
  EXPECT_NEAR(kept, 500, 60);
}

}  // namespace
}  // namespace myelin
