#include "client/disk_host.h"

#include "archive/inspection.h"
#include "base/errors.h"
#include "client/folder/archive_files.h"
#include "store/archived_reads.h"

namespace myelin {

Nanos DiskHost::now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

void DiskHost::run(Actor& actor) {
  actor_ = &actor;
  while (!stopped_) {
    const Nanos wake = actor.poll();
    std::unique_lock lock(mutex_);
    const std::chrono::nanoseconds idle(std::min(wake - now(), kSecond));
    if (!posted_.wait_for(lock, idle, [&] { return !tasks_.empty(); })) continue;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

void DiskHost::stop() {
  const std::lock_guard lock(mutex_);
  tasks_.emplace_front([this] { stopped_ = true; });
  posted_.notify_one();
}

void DiskHost::post(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  posted_.notify_one();
}

ArchiveFolder& DiskHost::archive() {
  return archive_ ? *archive_ : archive_.emplace(open_archive(ArchivePlace::of(disks_.run().setup())));
}

msg::Items DiskHost::answer(NodeId node, const msg::Read& request) {
  const Setup& setup = disks_.run().setup();
  const auto disk = disks_.disk_of(node);
  if (!disk) return {.stream = request.stream, .from = request.from, .generation = setup.generation};
  msg::Items items = disks_.run().read(*disk, request);
  if (!items.items.empty() || setup.options.archive.empty() || !may_be_archived(items)) return items;
  try {
    return with_archived_items(archive(), items, kAnswerBytesFromDisk);
  } catch (const DiskError& error) {
    items.error = error.what();
    return items;
  }
}

msg::Inspection DiskHost::answer(NodeId node, const msg::Inspect& request) {
  const auto disk = disks_.disk_of(node);
  msg::Inspection found =
      disk ? archive::inspect_disk(disks_.files(*disk), run_, request) : msg::Inspection{request};
  const auto& modules = archive::archived_modules(request, disks_.run().setup().nodes.at(node).name);
  if (modules.empty()) return found;
  try {
    return archive::inspect_archive(archive(), modules, found);
  } catch (const DiskError& error) {
    archive::add_archive_trouble(found, error.what());
    return found;
  }
}

void DiskHost::send(Peer to, Channel /*channel*/, Bytes message) {
  const Envelope envelope = decode_envelope(message);
  const auto serve = [&](const auto* request) {
    if (request == nullptr) return;
    post([this, to, asked = *request] { actor_->receive(to, encode_envelope({run_, answer(to, asked)})); });
  };
  serve(std::get_if<msg::Read>(&envelope.message));
  serve(std::get_if<msg::Inspect>(&envelope.message));
}

void DiskHost::impair_links(const LinkConditions&) { MYELIN_CHECK(false); }
void DiskHost::compute(std::int64_t, std::function<void(Parallel&)>, std::function<void()>) {
  MYELIN_CHECK(false);
}
void DiskHost::disk(DiskLane, std::function<void(Files&)>, std::function<void()>) { MYELIN_CHECK(false); }

}  // namespace myelin
