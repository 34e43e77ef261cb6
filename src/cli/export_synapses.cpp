#include <future>

#include "cli/csv_numbers.h"
#include "cli/exporters.h"
#include "fork/saved_synapses.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

// Turns rows into text on all threads, and writes it while the next rows are found.
class RowWriter {
 public:
  RowWriter(const Model& model, Output& out, Parallel& parallel)
      : model_(model), out_(out), parallel_(parallel) {}

  void add(std::span<const Synapse> synapses, std::uint32_t projection) {
    if (projection != projection_ || rows_.size() >= kRowsInPiece * parallel_.width()) begin_writing();
    projection_ = projection;
    rows_.insert(rows_.end(), synapses.begin(), synapses.end());
  }
  void finish() {
    begin_writing();
    writing_.get();
  }

 private:
  static constexpr std::size_t kRowsInPiece = 32'768;

  void begin_writing() {
    if (writing_.valid()) writing_.get();
    taken_.swap(rows_);
    rows_.clear();
    writing_ = std::async(std::launch::async, [this, projection = projection_] { write(projection); });
  }

  void write(std::uint32_t projection) {
    texts_.resize((taken_.size() + kRowsInPiece - 1) / kRowsInPiece);
    parallel_.for_each(texts_.size(), [&](std::size_t index) {
      const std::uint32_t steps = model_.steps_of(model_.projections[projection].to);
      const std::span<const Synapse> rest = std::span(taken_).subspan(index * kRowsInPiece);
      std::string text = std::move(texts_[index]);
      text.clear();
      std::array<char, 5 * (kNumberBytes + 1)> line{};
      for (const Synapse& synapse : rest.first(std::min(rest.size(), kRowsInPiece))) {
        char* at = put(put(put(line.data(), projection, ','), synapse.source, ','), synapse.target, ',');
        at = put(at, synapse.weight, ',');
        at = steps == 1 ? put(at, synapse.delay, '\n') : put(at, in_ms(synapse.delay, steps), '\n');
        text.append(line.data(), at - line.data());
      }
      texts_[index] = std::move(text);
    });
    for (const std::string& text : texts_) out_.write(text);
  }

  const Model& model_;
  Output& out_;
  Parallel& parallel_;
  std::uint32_t projection_ = 0;
  std::vector<Synapse> rows_;
  std::vector<Synapse> taken_;  // by the writing thread
  std::vector<std::string> texts_;
  std::future<void> writing_;
};

void announce_recomputing(Tick from, Tick to) {
  if (to - from <= kChunkTicks) return;
  fmt::print(stderr, "recomputing ticks {} to {}; a run with --snapshot-at {} would spare that\n", from,
             to - 1, to);
}

}  // namespace

void export_synapses_csv(const RunFolder& run, const ExportSelection& selection, Output& out) {
  if (selection.follow || selection.from != 0 || selection.to != kNoEnd)
    throw InputError("--from, --to and --follow do not apply to synapses; --at gives them at one tick");
  const Model& model = run.setup()->model;
  const std::vector<ModuleId> targets = select_modules(model, selection.modules);
  SavedSynapses synapses(run, targets, static_cast<unsigned>(std::ceil(usable_cores())));
  synapses.go_to(selection.at, {.recomputing = announce_recomputing});
  out.write("projection,source,target,weight,delay\n");
  RowWriter writer(model, out, synapses.parallel());
  for (std::uint32_t projection = 0; projection < model.projections.size(); ++projection) {
    if (!std::ranges::binary_search(targets, model.projections[projection].to.module)) continue;
    synapses.for_each(projection, [&](std::span<const Synapse> rows) { writer.add(rows, projection); });
  }
  writer.finish();
}

}  // namespace myelin
