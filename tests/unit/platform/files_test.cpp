#include "platform/posix/posix_files.h"
#include "unit/platform/harness.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct RealFiles : testing::Test {
  TemporaryFolder folder;
  fs::path root = folder.path / "deep/data";
  std::unique_ptr<Files> files = open_files(root);
};

TEST_F(RealFiles, ReadingCreatesNothing) {
  EXPECT_FALSE(files->exists("a/b"));
  EXPECT_THAT(files->list("a"), ElementsAre());
  EXPECT_THAT([&] { files->read("a/b"); },
              ThrowsMessage<DiskError>(AllOf(HasSubstr("data/a/b"), HasSubstr("No such"))));
  EXPECT_THROW(files->sync("a/b"), DiskError);
  files->remove("a/b");
  EXPECT_TRUE(fs::is_empty(folder.path));
}

TEST_F(RealFiles, AFolderThatHasGoneIsNeitherEmptyNorMadeAnew) {
  files->append("run/log", text("one"));
  files = open_existing_files(root);
  fs::rename(root, folder.path / "moved");
  EXPECT_THROW(files->replace("run/file", text("two")), DiskError);
  EXPECT_THROW(files->read_if_there("run/log"), DiskError);
  EXPECT_FALSE(fs::exists(root));
  fs::create_directory(root);
  EXPECT_THROW(files->append("run/log", text("two")), DiskError);
  EXPECT_TRUE(fs::is_empty(root));
  fs::rename(folder.path / "moved", root);
  EXPECT_EQ(files->read_if_there("run/log"), text("one"));
  EXPECT_EQ(files->read_if_there("run/file"), Bytes());
}

TEST_F(RealFiles, RemovedFilesThatAreStillOpenAreNeitherListedNorRemoved) {
  for (const char* name : {"run/log/.nfs0001", "run/log/.fuse_hidden0001", "run/log/0", "run/record/0"})
    files->append(name, text("one"));
  files->remove_folder("run");
  EXPECT_THAT(files->list("run"), ElementsAre("log"));
  EXPECT_THAT(files->list("run/log"), ElementsAre());
}

TEST_F(RealFiles, EvictingChangesNothing) {
  files->evict("a");
  EXPECT_TRUE(fs::is_empty(folder.path));
  files->append("a/b/unsynced", text("one"));
  files->evict("a");
  EXPECT_EQ(files->read("a/b/unsynced"), text("one"));
}

TEST_F(RealFiles, AppendsAcrossReopening) {
  files->append("a/b/log", text("one"));
  files->sync("a/b/log");
  files = open_files(root);
  files->sync("a/b/log");
  files->append("a/b/log", text("two"));
  EXPECT_EQ(files->read("a/b/log"), text("onetwo"));
}

TEST_F(RealFiles, AppendsGoToTheNewFileAfterReplaceOrRemove) {
  files->append("log", text("old"));
  files->replace("log", text("new"));
  files->append("log", text("er"));
  EXPECT_EQ(files->read("log"), text("newer"));
  files->remove("log");
  EXPECT_FALSE(files->exists("log"));
  files->append("log", text("again"));
  EXPECT_EQ(files->read("log"), text("again"));
}

TEST_F(RealFiles, ListsSortedNames) {
  for (const char* path : {"b", "c/inner", "a"}) files->replace(path, {});
  EXPECT_THAT(files->list(""), ElementsAre("a", "b", "c"));
  EXPECT_THAT(files->list("c"), ElementsAre("inner"));
}

TEST_F(RealFiles, AnInterruptedReplaceIsHiddenAndThenCleanedUp) {
  files->replace("a/state", text("old"));
  const fs::path leftover = root / "a/.replacing-state";
  std::ofstream(leftover) << "half of the new";
  EXPECT_THAT(files->list("a"), ElementsAre("state"));
  posix::claim_data_folder(root);
  EXPECT_FALSE(fs::exists(leftover));
  EXPECT_EQ(files->read("a/state"), text("old"));
}

TEST_F(RealFiles, ANodeLeavesAFileServersSnapshotsAlone) {
  const fs::path caught = root / ".snapshot/hourly/.replacing-123-current";
  fs::create_directories(caught.parent_path());
  std::ofstream(caught) << "read-only on a real server";
  posix::claim_data_folder(root);
  EXPECT_TRUE(fs::exists(caught));
}

TEST_F(RealFiles, AFailedReplaceLeavesNothingBehind) {
  files->replace("folder/file", text("kept"));
  EXPECT_THROW(files->replace("folder", text("lost")), DiskError);
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(root)), 1);
  EXPECT_EQ(files->read("folder/file"), text("kept"));
}

TEST_F(RealFiles, ManyFilesAreReplacedTogether) {
  const Bytes content = text("new");
  Files::Contents many;
  for (int number = 0; number < 100; ++number)
    many.emplace_back(std::to_string(number % 2) + '/' + std::to_string(number), content);
  files->replace("0/0", text("old"));
  files->replace_each(many);
  for (const auto& [path, bytes] : many) EXPECT_EQ(files->read(path), content);

  EXPECT_THROW(files->replace_each({{"0", content}, {"after a folder", content}}), DiskError);
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(root)), 2);
}

TEST_F(RealFiles, AFullDiskIsNamed) {
  fs::create_directories(root);
  fs::create_symlink("/dev/full", root / "log");
  EXPECT_THAT([&] { files->append("log", text("x")); },
              ThrowsMessage<DiskError>(AllOf(HasSubstr("data/log"), HasSubstr("No space"))));
}

TEST_F(RealFiles, PathsCannotLeaveTheFolder) {
  EXPECT_THROW(files->append("a/../../escaped", text("x")), DiskError);
  EXPECT_THROW(files->replace(folder.path / "escaped", text("x")), DiskError);
  EXPECT_TRUE(fs::is_empty(folder.path));
}

TEST_F(RealFiles, ManyFilesOnSeveralThreadsHoldFewDescriptors) {
  const auto name = [](int lane, int file) { return "logs/" + std::to_string(lane * 1000 + file); };
  const auto write = [&](int lane) {
    for (int step = 0; step < 600; ++step) files->append(name(lane, step % 300), Bytes(1, step / 300));
    files->sync(name(lane, 0));
  };
  {
    const std::jthread lanes[] = {std::jthread(write, 0), std::jthread(write, 1), std::jthread(write, 2)};
  }
  EXPECT_LT(std::ranges::distance(fs::directory_iterator("/proc/self/fd")), 300);
  ASSERT_EQ(files->list("logs").size(), 900);
  for (const std::string& file : files->list("logs"))
    ASSERT_THAT(files->read("logs/" + file), ElementsAre(0, 1));
}

}  // namespace
}  // namespace myelin
