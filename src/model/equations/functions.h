// The language's operators and functions, in terms of the graph's few operations.
#pragma once

#include "model/equations/graph.h"

namespace myelin::equations {

// `name` is a piece of the parsed text. Throws TextError.
Value call(std::string_view name, std::span<const Value> arguments);

}  // namespace myelin::equations
