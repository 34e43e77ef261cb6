// A model's projections. One takes 700 bytes, and a node needs only those into its own modules. So a dense
// connectome is stored and sent as a table, from which each is made when it is first asked for.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "model/projection.h"

namespace myelin {

class ProjectionTable {
 public:
  ProjectionTable() = default;
  explicit ProjectionTable(std::span<const Projection> projections);

  std::size_t size() const { return size_; }
  // The projections without what the table has columns for. Each is there once.
  const std::vector<Projection>& patterns() const { return patterns_; }
  void for_each(const std::function<void(const Projection&)>& visit) const;
  // From any thread. The projection is kept.
  const Projection& at(std::size_t index) const;
  std::size_t index_of(const Projection& kept) const { return static_cast<const Kept&>(kept).index; }
  // Throws DecodeError unless the calls above are safe.
  void check() const;

 private:
  // Numbers as their distinct values, and for each row the index of its own in as few bytes as will do.
  struct Column {
    Column() = default;
    explicit Column(const std::vector<std::uint64_t>& rows);
    std::size_t width() const;
    std::size_t code(std::size_t row) const;

    std::vector<std::uint64_t> values;  // empty if the codes are the numbers themselves
    Bytes codes;
    MYELIN_FIELDS(values, codes)
  };
  struct Kept : Projection {
    std::size_t index = 0;
  };

  std::uint64_t number(std::size_t column, std::size_t row) const;
  void fill(std::size_t row, Projection& projection) const;

  std::uint32_t size_ = 0;
  std::vector<Projection> patterns_;
  std::vector<Group> groups_;
  std::vector<Column> columns_;

  mutable std::mutex mutex_;
  mutable std::once_flag first_use_;
  mutable std::vector<std::atomic<const Kept*>> places_;
  mutable std::deque<Kept> kept_;

 public:
  MYELIN_FIELDS(size_, patterns_, groups_, columns_)
};

// It reads like a vector. Any access that could change a projection first makes them all.
class Projections {
 public:
  class Iterator {
   public:
    using value_type = Projection;
    using difference_type = std::ptrdiff_t;
    const Projection& operator*() const { return (*all)[index]; }
    Iterator& operator++() { return ++index, *this; }
    Iterator operator++(int) { return {all, index++}; }
    bool operator==(const Iterator&) const = default;

    const Projections* all = nullptr;
    std::size_t index = 0;
  };

  std::size_t size() const { return table ? table->size() : plain.size(); }
  bool empty() const { return size() == 0; }
  const Projection& operator[](std::size_t index) const { return table ? table->at(index) : plain[index]; }
  const Projection& at(std::size_t index) const { return table ? table->at(index) : plain.at(index); }
  const Projection& front() const { return at(0); }
  const Projection& back() const { return at(size() - 1); }
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }
  // Of a reference that this has given.
  std::size_t index_of(const Projection& one) const {
    return table ? table->index_of(one) : &one - plain.data();
  }

  // As with a vector, `&projection - data()` is that index.
  const Projections& data() const { return *this; }
  friend std::size_t operator-(const Projection* one, const Projections& all) { return all.index_of(*one); }

  // For nodes, which must not keep them all. The first two give each for the time of the call. The last is
  // for questions about rules, lists and plasticity: it may lack ends, numbers and repeats.
  void for_each(const std::function<void(const Projection&)>& visit) const;
  void for_each_modulated(const std::function<void(const Projection&)>& visit) const;
  const std::vector<Projection>& patterns() const { return table ? table->patterns() : plain; }

  std::vector<Projection>& edit();
  Projection& operator[](std::size_t index) { return edit()[index]; }
  Projection& at(std::size_t index) { return edit().at(index); }
  Projection& front() { return at(0); }
  Projection& back() { return at(size() - 1); }
  auto begin() { return edit().begin(); }
  auto end() { return edit().end(); }
  Projection& emplace_back(Projection projection = {}) { return edit().emplace_back(std::move(projection)); }
  void push_back(Projection projection) { emplace_back(std::move(projection)); }
  void erase(std::vector<Projection>::const_iterator place) { plain.erase(place); }
  void clear() { *this = {}; }

  // Throws DecodeError unless the other calls are safe.
  void check() const;
  // They are many, are no table yet, and have no listed synapses, which are sent by their projection.
  bool should_pack() const;
  void pack();

  // As they are stored: in one of the two.
  std::vector<Projection> plain;
  std::shared_ptr<const ProjectionTable> table;
};

}  // namespace myelin
