#pragma once

#include <atomic>
#include <memory>
#include <vector>

namespace myelin {

// An array of which few elements are ever used. Each is made when any thread first asks for it.
template <class T>
class OnDemand {
 public:
  explicit OnDemand(std::size_t size) : places_(size) {}
  OnDemand(const OnDemand&) = delete;
  OnDemand& operator=(const OnDemand&) = delete;
  ~OnDemand() {
    for (const std::atomic<T*>& place : places_) delete place.load();
  }

  T& operator[](std::size_t index) const {
    T* element = places_[index].load(std::memory_order_acquire);
    if (element != nullptr) return *element;
    auto made = std::make_unique<T>();
    return places_[index].compare_exchange_strong(element, made.get()) ? *made.release() : *element;
  }

 private:
  mutable std::vector<std::atomic<T*>> places_;
};

}  // namespace myelin
