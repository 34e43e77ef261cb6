#include "platform/posix/background_log.h"

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <future>

#include "platform/posix/task_thread.h"

namespace myelin::posix {
namespace {

constexpr std::size_t kMostLinesWaiting = 4096;
constexpr auto kLongestFlush = std::chrono::seconds(1);

// The flush of spdlog's own asynchronous logger does not wait, which would lose a failing node's last words.
class BackgroundSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit BackgroundSink(std::shared_ptr<spdlog::logger> direct) : direct_(std::move(direct)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (waiting_ >= kMostLinesWaiting && message.level < spdlog::level::critical) {
      ++left_out_;
      return;
    }
    ++waiting_;
    writer_.submit([this, line = spdlog::details::log_msg_buffer(message)] {
      direct_->log(line.time, line.source, line.level, line.payload);
      if (--waiting_ > 0 || left_out_ == 0) return;
      direct_->warn("{} lines were left out while the log could not be written", left_out_.exchange(0));
    });
  }

  void flush_() override {
    const auto flushed = std::make_shared<std::promise<void>>();
    const std::future<void> done = flushed->get_future();
    writer_.submit([this, flushed] {
      direct_->flush();
      flushed->set_value();
    });
    done.wait_for(kLongestFlush);
  }

  std::shared_ptr<spdlog::logger> direct_;
  std::atomic<std::size_t> waiting_ = 0;
  std::atomic<std::size_t> left_out_ = 0;
  TaskThread writer_{"log"};
};

}  // namespace

BackgroundLog::BackgroundLog() : direct_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>(direct_->name(), std::make_shared<BackgroundSink>(direct_));
  logger->set_level(direct_->level());
  spdlog::set_default_logger(std::move(logger));
}

BackgroundLog::~BackgroundLog() { spdlog::set_default_logger(direct_); }

}  // namespace myelin::posix
