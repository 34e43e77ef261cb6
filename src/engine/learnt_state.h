// The part of a module's state that has a value for each synapse. It can be too large to copy between two
// ticks, so it is copied a *page* at a time, each at another tick. See Engine::relearn().
#pragma once

#include "base/types.h"

namespace myelin {

// One of `count` nearly equal shares.
struct Page {
  std::size_t index = 0;
  std::size_t count = 1;
};

namespace engine {

// Only says where the arrays are. Their owners read and write them as they like while a tick is open.
class LearntState {
 public:
  struct Column {
    void* data = nullptr;
    std::size_t width = 0;  // bytes for each synapse
  };
  // A page has all columns of a synapse, or none. What becomes of a synapse must follow from its own values,
  // from spikes and from samples, and not from any other synapse or any potential.
  void add(std::size_t synapses, std::vector<Column> columns);

  std::size_t bytes(Page page = {}) const;
  void append_to(Bytes& bytes, Page page = {}) const;
  // Throws DecodeError unless they are as many as bytes(page).
  void load(ByteView bytes, Page page = {});
  Digest digest(Page page, Digest seed) const;

 private:
  struct Table {
    std::size_t synapses;
    std::vector<Column> columns;
  };
  std::vector<std::span<std::uint8_t>> runs_of(Page page) const;

  std::vector<Table> tables_;
};

}  // namespace engine
}  // namespace myelin
