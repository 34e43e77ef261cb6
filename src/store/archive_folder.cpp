#include "store/archive_folder.h"

#include "store/ancestors.h"
#include "store/layout.h"

namespace myelin {
namespace {

// Its folder has the name of a generation, where a data folder has the run's id.
class HistoryFiles final : public Files {
  using Path = const std::string&;

 public:
  HistoryFiles(std::shared_ptr<Files> root, const ArchivePlace& place, std::uint32_t generation,
               std::shared_ptr<std::atomic<std::uint64_t>> calls)
      : root_(std::move(root)),
        run_folder_(layout::run_folder(place.run)),
        ancestors_folder_(layout::ancestors(place.run)),
        ancestors_(ancestor_names(place.ancestors)),
        own_folder_(std::to_string(generation)),
        calls_(std::move(calls)) {}

  bool exists(Path path) override {
    return path == ancestors_folder_ ? !ancestors_.empty() : root_->exists(locate(path));
  }
  std::vector<std::string> list(Path folder) override {
    return folder == ancestors_folder_ ? ancestors_ : root_->list(locate(folder));
  }
  Bytes read(Path path) override { return root_->read(locate(path)); }
  Bytes read_part(Path path, std::size_t offset, std::size_t size) override {
    return root_->read_part(locate(path), offset, size);
  }
  void evict(Path path) override { root_->evict(locate(path)); }
  std::int64_t size(Path path) override { return root_->size(locate(path)); }
  void append(Path path, ByteView bytes) override { root_->append(locate(path), bytes); }
  void sync(Path path) override { root_->sync(locate(path)); }
  void replace(Path path, ByteView bytes) override { root_->replace(locate(path), bytes); }
  void rename(Path from, Path to) override { root_->rename(locate(from), locate(to)); }
  std::string location(Path path) override { return root_->location(locate(path)); }
  std::vector<bool> link(const Links& links) override {
    Links located = links;
    for (auto& [from, path] : located) path = locate(path);
    return root_->link(located);
  }
  void remove(Path path) override { root_->remove(locate(path)); }

 private:
  std::string locate(Path path) const {
    MYELIN_CHECK(path.starts_with(run_folder_));
    if (calls_) ++*calls_;
    return own_folder_ + path.substr(run_folder_.size());
  }

  const std::shared_ptr<Files> root_;
  const std::string run_folder_;
  const std::string ancestors_folder_;
  const std::vector<std::string> ancestors_;  // whoever opens an archive knows them
  const std::string own_folder_;
  const std::shared_ptr<std::atomic<std::uint64_t>> calls_;
};

}  // namespace

ArchiveFolder::ArchiveFolder(ArchivePlace place, std::shared_ptr<Files> root,
                             std::shared_ptr<std::atomic<std::uint64_t>> calls)
    : place_(std::move(place)) {
  MYELIN_WELL_FORMED(!place_.histories.empty());
  for (const ArchivePlace::History& history : place_.histories)
    histories_.push_back(std::make_unique<HistoryFiles>(root, place_, history.generation, calls));
}

Files& ArchiveFolder::of_chunk(Tick position) {
  std::size_t index = 0;
  const Tick end = round_down(position, kChunkTicks) + kChunkTicks;
  while (index + 1 < histories_.size() && place_.histories[index].end < end) ++index;
  return *histories_[index];
}

Files& ArchiveFolder::of_snapshot(std::uint32_t number) {
  std::size_t index = 0;
  while (index + 1 < histories_.size() && place_.histories[index].snapshots <= number) ++index;
  return *histories_[index];
}

}  // namespace myelin
