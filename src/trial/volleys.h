#pragma once

#include "model/model.h"

namespace myelin::trial {

// The few cells of a miniature fire in chance volleys, which reach all their targets alike. Inhibition checks
// those within a circuit, but between circuits they can ignite a network that is calm at its full size. So
// this spreads such excitation over time, which leaves its mean. See journal/agreeing-with-runs.md.
void spread_volleys(Model& miniature);

}  // namespace myelin::trial
