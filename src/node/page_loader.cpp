#include "node/page_loader.h"

namespace myelin {

std::vector<std::pair<FileId, Bytes>> PageLoader::poll() {
  constexpr std::size_t kMostAhead = 4;
  if (!reading_ && next_ < std::min(checkpoint_->pages.size(), absorbed_ + kMostAhead)) {
    if (const FileId id = page_of(options_, *checkpoint_, next_); store_.has(id)) {
      reading_ = true;
      store_.read(id, lifeline_.guard([this, id](const Bytes& file) {
        reading_ = false;
        if (file.empty()) return;
        read_.emplace_back(id, file);
        ++next_;
      }));
    }
  }
  return std::exchange(read_, {});
}

}  // namespace myelin
