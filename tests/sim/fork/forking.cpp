#include "sim/fork/forking.h"

#include "archive/fork_job.h"
#include "base/codec.h"
#include "fork/snapshot_search.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

class SimulatedDisk final : public NodeDisk {
 public:
  explicit SimulatedDisk(Files* files) : files_(files) {}

  archive::ForkAnswer call(RunId run, const archive::ForkRequest& request) override {
    if (files_ == nullptr) throw RunError("the machine is lost");
    for (archive::ForkJob job(run, encode(request));;) {
      if (const auto answer = job.step(*files_)) return decode<archive::ForkAnswer>(encode(*answer));
    }
  }
  std::launch launch() const override { return std::launch::deferred; }

 private:
  Files* files_;
};

NodeDisks node_disks(const std::vector<Files*>& disks) {
  NodeDisks all;
  for (Files* files : disks) all.push_back(std::make_unique<SimulatedDisk>(files));
  return all;
}

std::vector<Files*> without_lost(std::vector<Files*> disks) {
  std::erase(disks, nullptr);
  return disks;
}

}  // namespace

ForkSource::ForkSource(std::shared_ptr<const Setup> setup, const std::vector<Files*>& disks)
    : setup_(std::move(setup)), disks_(disks), left_(without_lost(disks)), stored_(setup_, left_) {
  record_ = {stored_.progress(), [this](StreamId stream, std::int64_t from, std::int64_t to) {
               return [=, this]() mutable {
                 const std::int64_t start = std::exchange(from, std::min(from + kChunkPositions, to));
                 return read_chunk(stream, start, from);
               };
             }};
}

std::vector<Bytes> ForkSource::read_chunk(StreamId stream, std::int64_t from, std::int64_t to) const {
  const std::int64_t step = positions_per_item(stream);
  std::vector<Bytes> items;
  while (from < to) {
    const std::int64_t before = from;
    for (std::size_t disk = 0; disk < left_.size() && from < to; ++disk) {
      msg::Items answer = stored_.read(disk, {stream, from});
      for (Bytes& item : answer.items) {
        if (from + step > std::min(to, answer.limit)) break;
        items.push_back(std::move(item));
        from += step;
      }
    }
    require(from > before, "position {} of stream {} is lost with one machine", from, stream);
  }
  return items;
}

std::uint64_t ForkSource::interventions_from(Tick tick) const {
  return count_later_interventions(setup_->model, record_, tick);
}

bool ForkSource::bequeath(const Setup& fork, const std::vector<Files*>& disks) const {
  const Tick block = round_down(fork.options.forked_at.value(), kBlockTicks);
  const auto snapshots = find_snapshots(*setup_, node_disks(disks_), record_, block);
  if (snapshots) inherit(fork, node_disks(disks), record_, {setup_, node_disks(disks_)}, *snapshots);
  return snapshots.has_value();
}

}  // namespace myelin::sim
