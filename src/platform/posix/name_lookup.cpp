#include "platform/posix/name_lookup.h"

#include <asio/post.hpp>
#include <mutex>

#include "platform/posix/thread.h"

namespace myelin::posix {

struct NameLookup::Caller {
  Caller(const Executor& on, Done handler) : executor(on), done(std::move(handler)) {}

  Executor executor;
  Done done;
  std::mutex mutex;
  bool waiting = true;  // once it is not, the executor may be gone
};

NameLookup::NameLookup(const Executor& executor, Address address, Done done)
    : caller_(std::make_shared<Caller>(executor, std::move(done))) {
  start_thread("look-up", [caller = caller_, address = std::move(address)] {
    asio::io_context unused;
    std::error_code error;
    const auto results = asio::ip::tcp::resolver(unused).resolve(
        address.host, std::to_string(address.port), asio::ip::resolver_base::numeric_service, error);
    const std::lock_guard lock(caller->mutex);
    if (!caller->waiting) return;
    asio::post(caller->executor, [caller, error, found = Endpoints(results.begin(), results.end())] {
      if (caller->waiting) caller->done(error, found);
    });
  }).detach();
}

NameLookup::~NameLookup() {
  const std::lock_guard lock(caller_->mutex);
  caller_->waiting = false;
}

}  // namespace myelin::posix
