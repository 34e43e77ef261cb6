#include "stream.h"

namespace myelin::python {

py::object Stream::peek(double timeout) {
  check_open_();
  std::unique_lock turn(turn_, std::try_to_lock);
  // Waiting for another thread's turn to end counts against the timeout.
  if (!turn && !without_gil([&] { return turn.try_lock_for(std::chrono::nanoseconds(to_nanos(timeout))); }))
    return py::none();
  if (!fetched_.empty()) return fetched_[0];
  py::object item = next_(timeout);
  if (!item.is_none()) fetched_.append(item);
  return item;
}

void bind_stream(py::module_& module) {
  py::class_<Stream>(module, "Stream")
      .def("peek", &Stream::peek)
      .def_property_readonly("fetched", &Stream::fetched)
      .def("close", &Stream::close);
}

}  // namespace myelin::python
