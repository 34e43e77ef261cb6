// Turns a SONATA network of point neurons into a model. docs/guide/import.md has the rules.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace myelin::sonata {

struct Imported {
  std::filesystem::path model_file;
  std::size_t neurons = 0;
  std::size_t synapses = 0;
  double step = 1;                   // ms
  std::optional<double> duration;    // ms, if the simulation says
  std::vector<std::string> changes;  // where the model is not quite the network
};

// `step` takes the place of the simulation's. Throws InputError, with all that a model cannot express.
Imported import_network(const std::filesystem::path& config_file, const std::filesystem::path& folder,
                        std::optional<double> step);

}  // namespace myelin::sonata
