// Turns the spikes that are due into synaptic input.
//
// No input waits in a ring of per-neuron buffers. What is remembered is spikes, and a row is delivered in the
// step when it is due. So the sums are scratch space, the size of a strip, and stay in cache.
//
// A step's due rows are located once, and then summed window by window. A *window* holds the strips, of one
// channel, that have the same bands. A slice sums the windows over it, and of a wider one keeps only its own
// synapses. Windows that would cost too much to repeat so, or would make one slice far longer than the rest,
// are *shared*: they are summed first, in equal pieces.
#pragma once

#include <atomic>

#include "engine/cells/cells.h"
#include "engine/delivery/input_channels.h"
#include "engine/delivery/partial_sums.h"
#include "engine/delivery/short_kernels.h"

namespace myelin::engine {

class Delivery {
  struct Pass;

 public:
  // What one thread needs.
  struct Workspace {
    SumSpace space;
    std::vector<PartialSums*> own;          // the lists of sums that it has made, by window
    std::vector<const PartialSums*> parts;  // of one band, by channel
    std::vector<const PartialSums*> lent;   // to the last band's cells, and needed by no other
    // Scratch, for rows that suit short sums: the index of their strip in its window.
    std::vector<std::pair<std::uint32_t, NeuronRange>> coarse_rows;
    std::vector<std::pair<std::uint32_t, NeuronRange>> short_rows;
    std::vector<ShortSubrows> short_subrows;
    std::vector<std::uint32_t> volley_strips;  // likewise
  };

  // Keeps an open step's rows for a thread that may still be summing them long after the step has closed. It
  // counts only if the step is seen to be open afterwards.
  class Hold {
   public:
    Hold(const Delivery& delivery, Step step) : pass_(delivery.pass_of(step)) { ++pass_.holds; }
    Hold(const Hold&) = delete;
    ~Hold() { --pass_.holds; }

   private:
    friend Delivery;
    const Pass& pass_;
  };

  // `slices` are ascending runs of whole bands, which together are the own slots. Beside the node's other
  // modules, this one can count on about `own_threads`.
  Delivery(InputChannels channels, const SlotLayout& layout, std::span<const NeuronRange> slices,
           unsigned own_threads);

  // As in Engine. For one thread there are no pieces, no window is shared, and that thread must deliver to
  // all bands before the next step is opened. If the step `overlaps`, slices may still be at the last.
  std::size_t open(Step step, unsigned threads, bool overlaps);
  void work(std::size_t piece);
  std::size_t proceed();
  // Then these two for the own slots of each band, with a slice's bands in order and in one use of the
  // workspace. For one thread, the slice is all own slots. `upcoming` is fetched meanwhile. Returns the
  // events that it summed. A thread that `joins` has not had the slice's earlier bands.
  std::uint64_t sum_band(const Hold& step, NeuronRange slice, NeuronRange slots, bool joins,
                         Workspace& workspace, Upcoming& upcoming) const;
  // It may leave some input in `last`, for built-in cells, and that lasts until the next band.
  void fold_band(Step step, NeuronRange slots, Workspace& workspace, CellState& state, LastInput* last) const;
  // Both, for a thread that has the slice to itself.
  std::uint64_t deliver(Step step, NeuronRange slice, NeuronRange slots, Workspace& workspace,
                        Upcoming& upcoming, CellState& state) const {
    const std::uint64_t events = sum_band(Hold(*this, step), slice, slots, false, workspace, upcoming);
    fold_band(step, slots, workspace, state, nullptr);
    return events;
  }
  // Whether sum_band() changes only its workspace, so that several threads may sum the same band.
  bool allows_hedges() const { return allows_hedges_; }
  std::uint64_t shared_events(Step step) const { return pass_of(step).shared_events; }

  // Puts the routes as they were at the start of `step`, once the histories are.
  void restore(Step step);

 private:
  struct Inflow {
    Route& route;
    const Bundle& bundle;
    const History& history;
    Step lifetime;
    std::uint32_t index;
    int shift;
    Cost locating_cost;
    std::vector<std::uint32_t> strips;
    bool is_scaled = false;  // when the windows were laid
  };
  // A bundle with a gain leaves its channel for one of its own.
  struct Channel {
    const InputChannel& planned;
    const Bundle* scaled = nullptr;
  };
  struct Strip {
    std::uint32_t inflow;
    std::uint32_t strip;
    Cost row_cost;
    NeuronRange slots;
    bool counted;  // its events: once, for the lag of its first target, or by each part for its own
  };
  struct Window {
    NeuronRange slots;
    std::uint32_t channel;
    std::uint32_t index;
    NeuronRange targets;
    std::uint32_t first_own = 0;  // of those
    NeuronRange slices;           // that have some
    bool has_queues = false;      // whose steps must be summed in order
    std::vector<Strip> strips;
  };
  // A window in one step.
  struct WindowSums {
    PartialSums* first = nullptr;  // if it is shared
    bool shared = false;
    Cost cost = 0;
  };
  struct alignas(64) Piece {
    Workspace workspace;
    std::uint64_t events = 0;
  };
  // One step's work.
  struct Pass {
    std::vector<DueRows> due;  // by inflow
    std::vector<std::uint64_t> words;
    std::vector<std::uint32_t> numbers;
    std::vector<WindowSums> windows;
    std::deque<Piece> pieces;
    std::uint64_t shared_events = 0;
    bool has_volleys = false;
    alignas(64) mutable std::atomic<unsigned> holds = 0;
  };

  class Summer;

  void lay_windows();
  void lay_windows(Inflow& inflow, std::uint32_t channel);
  Pass& pass_of(Step step) const { return *recent_passes_[step % 2]; }
  Pass& free_pass(Step step);
  void lend_memory(Pass& pass);
  Load locating_load(const Pass& pass, const Inflow& inflow) const;
  void locate(Portion portion);
  void choose_shared(Pass& pass);
  std::size_t share_windows(Pass& pass);
  void sum_shared(Piece& piece, Portion portion);
  PartialSums* sum(const Pass& pass, const Window& window, NeuronRange slots, Portion* portion,
                   Workspace& workspace, Upcoming& upcoming, std::uint64_t& events) const;

  InputChannels channels_;
  const SlotLayout& layout_;
  std::vector<Channel> summed_;  // which windows and sums mean by their channel
  std::uint32_t band_width_;
  std::vector<Inflow> inflows_;
  std::deque<Window> windows_;
  std::vector<std::vector<Window*>> windows_over_;  // each band, the widest first
  std::vector<NeuronRange> slices_;
  unsigned own_threads_;
  std::vector<Cost> slice_costs_;  // scratch
  bool allows_hedges_ = true;
  std::deque<Pass> passes_{2};  // and one more for each that a stalled thread has held
  std::array<std::atomic<Pass*>, 2> recent_passes_{&passes_[0], &passes_[1]};  // by the step's parity

  // Of the step that was opened last.
  Step step_ = 0;
  // Those that may have spikes under way, as few of a small module's do.
  std::vector<std::reference_wrapper<const Inflow>> active_;
  unsigned threads_ = 1;
  bool overlaps_ = false;
  bool located_ = false;
  std::size_t pieces_ = 0;  // of its present stage
  Cost cost_ = 0;           // of those
};

}  // namespace myelin::engine
