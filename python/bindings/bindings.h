// The extension module `myelin._core`. No call here can be interrupted, so the package keeps each one short
// or makes it from a thread.
#pragma once

#include <cxxabi.h>
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>
#include <unistd.h>

#include "base/default_float_mode.h"
#include "base/errors.h"
#include "engine/engine.h"

namespace myelin::python {

namespace py = pybind11;

void bind_connection(py::module_& module);
void bind_model(py::module_& module);
void bind_readers(py::module_& module);
void bind_stream(py::module_& module);
void bind_synapses(py::module_& module);
void bind_trials(py::module_& module);

// What a run's description has that follows from its model.
py::dict describe_model(const Model& model);
// `list` passes the projection's synapses to its argument, and runs without the GIL.
py::tuple synapse_columns(
    const Model& model, std::uint32_t projection,
    const std::function<void(const std::function<void(std::span<const Synapse>)>&)>& list);

// Lets other Python threads run while it lives, and computes as the program does.
class WithoutGil {
 public:
  WithoutGil() : state_(PyEval_SaveThread()) {}
  WithoutGil(const WithoutGil&) = delete;
  ~WithoutGil() {
    try {
      PyEval_RestoreThread(state_);
    } catch (abi::__forced_unwind&) {
      // An exiting interpreter ends its daemon threads here, and unwinding out of a destructor would abort.
      for (;;) pause();
    }
  }

 private:
  PyThreadState* state_;
  DefaultFloatMode mode_;
};

template <class Call>
auto without_gil(const Call& call) {
  const WithoutGil released;
  return call();
}

inline Nanos to_nanos(double seconds) { return static_cast<Nanos>(seconds * kSecond); }

// Hands the vector's memory to NumPy.
template <class T>
py::array_t<T> to_array(std::vector<T> values) {
  auto* owned = new std::vector<T>(std::move(values));
  const py::capsule owner(owned, [](void* vector) { delete static_cast<std::vector<T>*>(vector); });
  return py::array_t<T>(owned->size(), owned->data(), owner);
}

// Something that one thread may close while another waits on it. Both calls need the GIL.
// A forked process has none of its threads, so there it can be neither used nor destroyed.
template <class T>
class Closable {
 public:
  template <class... Arguments>
  explicit Closable(const Arguments&... arguments)
      : held_(without_gil([&] { return new T(arguments...); }), [owner = owner_](const T* held) {
          if (getpid() == owner) delete held;
        }) {}

  std::shared_ptr<T> get() const {
    if (getpid() != owner_) throw RunError("a forked process must open a connection of its own");
    if (!held_) throw RunError("the connection to the run is closed");
    return held_;
  }
  void close() { held_.reset(); }

 private:
  pid_t owner_ = getpid();
  std::shared_ptr<T> held_;
};

}  // namespace myelin::python
