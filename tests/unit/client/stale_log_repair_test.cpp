#include <gtest/gtest.h>

#include "archive/redundancy.h"

namespace myelin::archive {
namespace {

TEST(StaleLog, IsNotCopiedWhileASilentMemberMayHaveTheRest) {
  std::vector<Disk> disks(2);
  for (std::uint32_t number = 0; Disk & disk : disks) {
    disk.machine = {"n" + std::to_string(number), number};
    disk.writable = true;
    ++number;
  }
  Inventory& stale = disks[0].inventory;
  stale.bytes = 1;
  stale.setup = 0;
  stale.entries = 285;
  stale.over = true;
  stale.nodes = {"n0", "n1", "n2", "n3"};
  stale.members = {1, 2, 3};
  Holding& log = stale.holdings.emplace_back();
  log.stream = kLogStream;
  log.reach = 270;
  const auto is_copied = [&](const std::vector<std::string>& silent) {
    Assessment assessment = assess(1, disks, silent);
    return std::ranges::any_of(assessment.orders["n1"].transfers, [](const Transfer& transfer) {
      return transfer.unit.kind == RepairUnit::Kind::kInputLog;
    });
  };
  EXPECT_TRUE(is_copied({}));
  EXPECT_FALSE(is_copied({"n2"}));
}

}  // namespace
}  // namespace myelin::archive
