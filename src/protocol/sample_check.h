#pragma once

#include <span>
#include <string>

#include "model/model.h"

namespace myelin {

// What is wrong with these values as a sample of that sensor. Empty if nothing is.
std::string fault_in_sample(const Model& model, const Sensor& sensor, std::span<const float> values);
// The same, but also for what a program that gives these values cannot have meant.
std::string fault_in_given_sample(const Model& model, const Sensor& sensor, std::span<const float> values);

}  // namespace myelin
