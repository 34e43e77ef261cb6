// The probes that `replay --probe` adds to a run's model.
#pragma once

#include <filesystem>

#include "model/model.h"

namespace myelin {

// Each option is GROUP:VARIABLE or GROUP:VARIABLE@EVERY. They go after the model's own, in `model` and in the
// text of its file. Throws InputError.
void add_probes(const std::vector<std::string>& options, Model& model, std::string& model_text);

// The first of RUN-probed, RUN-probed-2 and so on that does not exist.
std::filesystem::path folder_for_probes(const std::filesystem::path& run);

}  // namespace myelin
