#pragma once

#include <atomic>
#include <memory>
#include <utility>
#include <vector>

namespace myelin {

// An object that one thread replaces while others read it, with no lock. A replaced one is freed once no
// reading is under way, so readings must be brief, and a reader that stalls costs only memory.
template <class T>
class Published {
 public:
  class Reading {
   public:
    explicit Reading(const Published& from) : readings_(from.readings_) {
      ++readings_;
      object_ = from.current_;
    }
    Reading(const Reading&) = delete;
    Reading& operator=(const Reading&) = delete;
    ~Reading() { --readings_; }

    explicit operator bool() const { return object_ != nullptr; }
    T& operator*() const { return *object_; }
    T* operator->() const { return object_; }

   private:
    std::atomic<unsigned>& readings_;
    T* object_;
  };
  Reading read() const { return Reading(*this); }

  // The rest is for the one writer. The object may be null.
  T* latest() const { return owned_.get(); }
  void publish(std::unique_ptr<T> object) {
    current_ = object.get();
    if (owned_) replaced_.push_back(std::move(owned_));
    owned_ = std::move(object);
    reclaim();
  }
  bool is_being_read() const { return readings_ != 0; }
  void reclaim() {
    if (!replaced_.empty() && !is_being_read()) replaced_.clear();
  }

 private:
  std::atomic<T*> current_ = nullptr;
  mutable std::atomic<unsigned> readings_ = 0;
  std::unique_ptr<T> owned_;
  std::vector<std::unique_ptr<T>> replaced_;
};

}  // namespace myelin
