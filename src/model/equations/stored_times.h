// A reset such as `last = t` stores a time, which single precision blurs by a whole step within minutes.
#pragma once

#include "model/equations/step.h"

namespace myelin::equations {

// Gives each such variable a remainder, and makes sums and comparisons with t - last in them use it.
// A wide step needs no remainder, and compares times as the others do.
void keep_stored_times_precise(const OwnCell& cell, StepGraph& step);

}  // namespace myelin::equations
