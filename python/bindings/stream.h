// Python raises KeyboardInterrupt as a call returns, and drops its result. So an item that has been read is
// not returned, but left in a list until the package takes it out.
#pragma once

#include <mutex>

#include "bindings.h"

namespace myelin::python {

class Stream {
 public:
  // `next(reader, timeout)` gives None if its time runs out, and raises StopIteration at the end.
  template <class Reader, class Next>
  static std::unique_ptr<Stream> of(Closable<Reader> reader, Next next) {
    const auto held = std::make_shared<Closable<Reader>>(std::move(reader));
    auto stream = std::make_unique<Stream>();
    stream->next_ = [held, next](double timeout) mutable { return next(*held->get(), timeout); };
    stream->check_open_ = [held] { held->get(); };
    stream->close_ = [held] { held->close(); };
    return stream;
  }

  // The item that `fetched` holds, or None if the time runs out. Any thread may ask.
  py::object peek(double timeout);
  const py::list& fetched() const { return fetched_; }
  void close() { close_(); }

 private:
  std::function<py::object(double)> next_;
  std::function<void()> check_open_;
  std::function<void()> close_;
  std::timed_mutex turn_;
  py::list fetched_;
};

}  // namespace myelin::python
