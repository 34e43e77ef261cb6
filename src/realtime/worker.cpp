#include "realtime/worker.h"

namespace myelin {

Choice survey(const Agenda& agenda, unsigned thread, Nanos now) {
  Choice choice{thread, now};
  for (const std::shared_ptr<Pipeline>& pipeline : agenda.pipelines) pipeline->offer(choice);
  return choice;
}

bool Worker::take() {
  TickHost& host = *context_->host;
  for (bool sent = false;;) {
    context_->refresh(agenda_, version_);
    const Choice choice = survey(agenda_, thread_, host.now());
    // Small modules in a row count as one task, and share their messages.
    const bool busy = !choice.best.is_slice() && choice.best.cost < kShortTask;
    if (sender_.due_since() != kNever && !(sent && busy) &&
        choice.now + choice.best.cost - sender_.due_since() >= kShortTask) {
      if (choice.work >= kShortTask) host.wake(choice.threads_wanted());
      sender_.send_due(busy);
      sent = true;
      host.flush();
      continue;
    }
    task_ = choice.best;
    expects_task_ = choice.more_soon;
    alarm_ = choice.hedge_at;
    const unsigned threads = choice.threads_wanted();
    if (threads > 1) host.wake(threads - 1);
    // Others then see to the tasks. With very small modules, the time away would be many tasks' worth.
    const bool is_tiny = task_.kind == Task::Kind::kWhole && 3 * task_.cost < kShortTask;
    if (threads > 1 && !is_tiny && sender_.due_since() == kNever) host.offer_core(thread_);
    if (task_.pipeline == nullptr) return false;
    if (task_.pipeline->take(task_, thread_)) return true;
  }
}

void Worker::work() {
  if (task_.kind != Task::Kind::kHelp) return task_.pipeline->work(task_, agenda_.view);
  // A new agenda may lack it.
  const std::shared_ptr<Pipeline> helped = *std::ranges::find_if(
      agenda_.pipelines, [&](const auto& each) { return each.get() == task_.pipeline; });
  helped->help(thread_, [&] {
    context_->refresh(agenda_, version_);
    Choice choice{thread_, context_->host->now()};
    for (const std::shared_ptr<Pipeline>& pipeline : agenda_.pipelines) {
      if (pipeline != helped) pipeline->offer(choice);
    }
    return choice.rank;
  });
}

void Worker::finish() {
  if (task_.kind == Task::Kind::kHelp || !task_.pipeline->finish(task_, agenda_.view)) return;
  // Who subscribed during the task has not had its ticks.
  const ModuleId module = task_.pipeline->module();
  context_->refresh(agenda_, version_);
  // A slice may be short, but its frames are not to wait for the next one as a small module's do.
  sender_.review(agenda_.audience, module,
                 task_.kind == Task::Kind::kWhole ? task_.began : task_.began - kShortTask);
}

}  // namespace myelin
