// The model that `myelin demo --learn` runs.
#pragma once

#include <string>

namespace myelin {

// A model file's text. Unless it is `rewarded`, the bumper has no effect.
std::string learning_model(bool rewarded);

}  // namespace myelin
