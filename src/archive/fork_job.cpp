#include "archive/fork_job.h"

#include <utility>

#include "store/module_files.h"

namespace myelin::archive {

ForkJob::ForkJob(RunId run, ByteView request) : run_(run), request_(decode_request(request)) {}

std::optional<ForkAnswer> ForkJob::step(Files& files) {
  if (!answer_) {
    unchecked_.clear();
    answer_ = serve(files, run_, request_, [&](const FileId& page) {
      if (unsound_.contains(page)) return false;
      if (!sound_.contains(page)) unchecked_.push_back(page);
      return true;
    });
  } else {
    const FileId page = unchecked_.back();
    unchecked_.pop_back();
    const bool sound = !if_readable([&] { return read_module_file(files, run_, page); }).empty();
    (sound ? sound_ : unsound_).insert(page);
    if (!sound) answer_.reset();
  }
  return unchecked_.empty() ? std::exchange(answer_, std::nullopt) : std::nullopt;
}

}  // namespace myelin::archive
