// Which ticks of a model a trial must simulate, and the model with the others cut out.
#pragma once

#include "model/model.h"

namespace myelin::trial {

struct Window {
  Tick first = 0;
  Tick ticks = 0;
  double weight = 1;  // the ticks of a run that each of these stands for
};

// Ascending. They cover up to `follow` ticks of every combination of stimuli and spike sources that the
// model goes through, however late. The first has no weight if it only lets the start die away.
std::vector<Window> choose_windows(const Model& model, Tick follow);

// Their ticks from `first` up to `stop`, counted as if the windows followed each other from 0.
std::vector<Window> windows_between(const std::vector<Window>& windows, Tick first, Tick stop);

// Retimes stimuli and spike sources, so that the windows follow each other from tick 0.
void splice(Model& model, const std::vector<Window>& windows);

}  // namespace myelin::trial
