#pragma once

#include "realtime/frame_sender.h"
#include "realtime/pipeline.h"

namespace myelin {

// One compute thread: it takes the most pressing task of any module, wakes others for what is left, and sends
// the frames that its tasks have made due.
class Worker final : public TickWorker {
 public:
  Worker(std::shared_ptr<TickContext> context, unsigned thread)
      : context_(std::move(context)), thread_(thread) {}

  bool take() override;
  bool expects_task() const override { return expects_task_; }
  Nanos alarm() const override { return alarm_; }
  void work() override;
  void finish() override;

 private:
  const std::shared_ptr<TickContext> context_;
  const unsigned thread_;
  Agenda agenda_;
  std::uint64_t version_ = 0;
  Task task_;
  bool expects_task_ = false;
  Nanos alarm_ = kNever;
  FrameSender sender_{*context_};
};

// What is ready, for `thread`.
Choice survey(const Agenda& agenda, unsigned thread, Nanos now);

}  // namespace myelin
