// The inner loops of delivery.
#pragma once

#include "engine/delivery/located_rows.h"

namespace myelin::engine {

// An input sum keeps its low 31 bits. Each time that it passes them, its slot is noted in a list.
inline constexpr float kCarry = 0x1p31F;

// Some rows' subrows in one strip.
struct Subrows {
  const Bundle& bundle;
  std::uint32_t strip;
  std::span<const std::uint32_t> rows;
  LocatedSubrows located;
  int shift = 0;         // from the bundle's unit to the one wanted
  bool fetched = false;  // what is stored of them is in cache
};

// Memory that will be needed next. Adding weights leaves the memory bus idle, so it is fetched meanwhile.
class Upcoming {
 public:
  // `arrays` runs of `bytes` each, `stride` bytes apart.
  Upcoming(const void* first, std::size_t bytes, std::size_t arrays, std::size_t stride)
      : first_(static_cast<const char*>(first)), bytes_(bytes), arrays_(arrays), stride_(stride) {}

  // The next `bytes` or fewer to fetch.
  std::span<const char> take(std::size_t bytes) {
    if (arrays_ == 0) return {first_, std::size_t{0}};
    const std::span next(first_ + (arrays_ - 1) * stride_ + taken_, std::min(bytes, bytes_ - taken_));
    taken_ += next.size();
    if (taken_ < bytes_) return next;
    taken_ = 0;
    --arrays_;
    return next;
  }

 private:
  const char* first_;
  std::size_t bytes_;
  std::size_t arrays_;
  std::size_t stride_;
  std::size_t taken_ = 0;
};

// Where the weights of one strip are added.
struct StripSums {
  std::uint32_t* sums;  // that of the strip's first target
  std::uint32_t first_slot;
  std::vector<std::uint32_t>& carries;
  Upcoming& upcoming;
  NeuronRange wanted;  // slots of the strip. Only they have sums, and synapses onto others are dropped.
};

struct Event {
  std::uint32_t target;  // counting from the strip's first
  std::uint32_t weight;
};

// Events onto other targets than these are only counted, by queue.
struct Sieve {
  NeuronRange targets{0, UINT32_MAX};
  std::uint32_t* dropped = nullptr;
};

// For a bundle that is not queued. Returns how many synapses there were.
std::uint64_t sum_subrows(const Subrows& subrows, const StripSums& to);

// Appends each synapse to the queue that comes its wait after `now`, in a ring of one for each wait.
void queue_subrows(const Subrows& subrows, std::vector<Event>* queues, std::uint32_t now, Sieve sieve = {});

void sum_events(std::span<const Event> events, const StripSums& to);

}  // namespace myelin::engine
