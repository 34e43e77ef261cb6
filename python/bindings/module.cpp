#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "bindings.h"
#include "fork/dropped_record.h"

PYBIND11_MODULE(_core, module) {
  using namespace myelin;
  namespace py = pybind11;
  // A node that is not listening yet is no news to a client.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("myelin"));
  spdlog::set_level(spdlog::level::err);
  recompute_dropped_ticks();

  module.attr("VERSION") = MYELIN_VERSION;
  py::register_exception<InputError>(module, "InputError", PyExc_ValueError).attr("__module__") = "myelin";
  py::register_exception<RunError>(module, "RunError", PyExc_RuntimeError).attr("__module__") = "myelin";
  // A message may quote a received file, and a traceback goes to the terminal. This runs before those above.
  py::register_exception_translator([](std::exception_ptr thrown) {
    try {
      std::rethrow_exception(std::move(thrown));
    } catch (const InputError& error) {
      throw InputError(printable_lines(error.what()));
    } catch (const RunError& error) {
      throw RunError(printable_lines(error.what()));
    }
  });
  python::bind_model(module);
  python::bind_stream(module);
  python::bind_connection(module);
  python::bind_readers(module);
  python::bind_synapses(module);
  python::bind_trials(module);
}
