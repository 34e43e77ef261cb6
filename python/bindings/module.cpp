#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "bindings.h"

PYBIND11_MODULE(_core, module) {
  using namespace myelin;
  namespace py = pybind11;
  // A node that is not listening yet is no news to a client.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("myelin"));
  spdlog::set_level(spdlog::level::err);

  module.attr("VERSION") = MYELIN_VERSION;
  py::register_exception<InputError>(module, "InputError", PyExc_ValueError).attr("__module__") = "myelin";
  py::register_exception<RunError>(module, "RunError", PyExc_RuntimeError).attr("__module__") = "myelin";
  python::bind_model(module);
  python::bind_stream(module);
  python::bind_connection(module);
  python::bind_readers(module);
  python::bind_synapses(module);
}
