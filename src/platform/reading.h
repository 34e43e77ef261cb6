// What a look at a disk has shown. A read that fails shows nothing, least of all that the thing is missing.
#pragma once

#include <optional>
#include <string>

#include "base/errors.h"

namespace myelin {

template <class T>
class Reading {
 public:
  // `read` gives nothing for what is missing or damaged, and throws DiskError if it cannot tell.
  template <std::invocable Read>
  explicit Reading(const Read& read) {
    try {
      value_ = read();
    } catch (const DiskError& error) {
      error_ = error.what();
    }
  }

  const T* present() const { return value_ ? &*value_ : nullptr; }
  bool absent() const { return !value_ && !error_; }
  bool unknown() const { return error_.has_value(); }
  // For one who cannot go on without knowing. Throws the DiskError.
  void require_known() const {
    if (error_) throw DiskError(*error_);
  }

 private:
  std::optional<T> value_;
  std::optional<std::string> error_;
};

template <std::invocable Read>
Reading(const Read&) -> Reading<typename std::invoke_result_t<Read>::value_type>;

}  // namespace myelin
