// One function for each table and format of `myelin export`.
#pragma once

#include "cli/output.h"
#include "client/stream_reader.h"

namespace myelin {

struct ExportSelection : Selection {
  std::optional<Tick> at;  // of synapses
};

// From the modules' records.
void export_spikes_csv(const RunFolder& run, const Selection& selection, Output& out);
void export_spikes_nest(const RunFolder& run, const Selection& selection, Output& out);
void export_spikes_sonata(const RunFolder& run, const Selection& selection, Output& out);
void export_probes_csv(const RunFolder& run, const Selection& selection, Output& out);
void export_actuators_csv(const RunFolder& run, const Selection& selection, Output& out);

// From the input log.
void export_inputs_csv(const RunFolder& run, const Selection& selection, Output& out);
void export_overruns_csv(const RunFolder& run, const Selection& selection, Output& out);
void export_events_csv(const RunFolder& run, const Selection& selection, Output& out);
void export_trace(const RunFolder& run, const Selection& selection, Output& out);

// From the model, and for weights that are learnt from the modules' state.
void export_synapses_csv(const RunFolder& run, const ExportSelection& selection, Output& out);

// Ends a row with the values, separated by spaces, each with the fewest digits that read back the same.
void write_values(std::span<const float> values, Output& out);

}  // namespace myelin
