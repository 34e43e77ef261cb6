// Cells that any model may name without defining them. docs/guide/cell-library.md describes each.
#pragma once

#include <string_view>

namespace myelin::equations {

// Their [[cell]] tables.
std::string_view library_text();

}  // namespace myelin::equations
