// All that the clients of one run have been given. Each method throws Violation.
#pragma once

#include <map>

#include "client/record_stream.h"
#include "protocol/entries.h"

namespace myelin::sim {

class Given {
 public:
  // No entry and no whole block may differ from an earlier sight of it.
  void see(StreamId stream, const ItemRange& piece);
  void see_saved(Tick saved) { saved_ = std::max(saved_, saved); }
  void see_receipt(Tick tick) { accepted_.insert(tick); }

  Tick saved() const { return saved_; }
  std::int64_t entries() const { return entries_; }
  // The entries that were given have every sample that was called accepted.
  void check_receipts() const;
  // What a fork at that tick must give too.
  Given before(Tick tick) const;

 private:
  std::map<std::pair<StreamId, std::int64_t>, Digest> items_;
  Tick saved_ = 0;
  std::int64_t entries_ = 0;
  std::set<Tick> accepted_;
  std::set<Tick> logged_;
};

}  // namespace myelin::sim
