// A command's own calls to a local run's data folders, each of which may be on a disk that hangs.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "base/errors.h"

namespace myelin {

struct HungDisk : DiskError {
  using DiskError::DiskError;
};

// Makes calls to one data folder on a thread that can be left behind.
class DiskCaller {
 public:
  explicit DiskCaller(std::filesystem::path data);
  DiskCaller(const DiskCaller&) = delete;
  ~DiskCaller();

  // Throws HungDisk if the disk hangs, and from then on at once, in all of this process, until it answers.
  // `work` may so outlive the call, and must own all that it uses.
  template <class Work>
  std::invoke_result_t<Work> operator()(Work work) {
    using Result = std::invoke_result_t<Work>;
    if constexpr (std::is_void_v<Result>) {
      call(std::move(work));
    } else {
      const auto result = std::make_shared<Result>();
      call([result, work = std::move(work)] { *result = work(); });
      return std::move(*result);
    }
  }
  // On the caller's thread, for what must not take effect later. It names a disk that hangs, and Ctrl-C then
  // ends the process.
  void to_its_end(const std::function<void()>& work);

 private:
  void call(std::function<void()> work);

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace myelin
