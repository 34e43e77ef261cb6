// All that the clients of one run have been given. Each method throws Violation.
#pragma once

#include <map>

#include "client/reading/record_stream.h"
#include "protocol/entries.h"

namespace myelin::sim {

class Given {
 public:
  static constexpr NeuronId kNeurons = 4;  // in each module

  // The piece must begin at `reached`, where the reader's last one ended, and its end is returned. No entry,
  // whole block or tick's spikes may differ from an earlier sight of them.
  std::int64_t see(StreamId stream, std::int64_t reached, const ItemRange& piece);
  void see_saved(Tick saved) { saved_ = std::max(saved_, saved); }
  void see_receipt(Tick tick) { accepted_.insert(tick); }

  Tick saved() const { return saved_; }
  std::int64_t entries() const { return entries_; }
  // The entries that were given have every save, and every sample that was called accepted.
  void check_receipts() const;
  // What a fork at that tick must give too.
  Given before(Tick tick) const;

 private:
  void see_spikes(StreamId stream, Tick block, ByteView item, const ItemRange& piece);

  std::map<std::pair<StreamId, std::int64_t>, Digest> items_;
  std::map<std::pair<StreamId, Tick>, std::vector<NeuronId>> spikes_;
  Tick saved_ = 0;
  Tick last_save_ = 0;  // among the entries
  std::int64_t entries_ = 0;
  std::set<Tick> accepted_;
  std::set<Tick> logged_;
};

}  // namespace myelin::sim
