// A running cluster in which nodes 1 and 2 alone hold module 0, and nodes 3 and 4 module 1.
#pragma once

#include "unit/protocol/lone_node.h"

namespace myelin::testing {

class Mirrors : public LoneNode {
 public:
  Mirrors() : LoneNode(mirrored()) {
    context.progress.phase = Phase::kRunning;
    context.progress.clock = 1;
    context.start_clock({1, 0}, context.now);
  }

  // A healthy node's next, with the blocks before `synced`. Higher nodes finish their ticks sooner.
  msg::Report report(NodeId node, Tick synced = 64) {
    const ModuleId module = (node - 1) / 2;
    msg::CopyReport copy{
        {.module = module, .computed = synced, .live = true, .durable = synced, .held = synced}};
    for (Tick from = 0; from < synced; from += kBlockTicks) {
      const MostlyNarrow lateness_us(kBlockTicks, 1000 - static_cast<std::int32_t>(node));
      copy.blocks.push_back(
          {from, from + kBlockTicks, Digest{module + 7}, {.spikes = 10}, lateness_us, node});
    }
    return {.reading = {1, 0}, .usage = {node, 1}, .copies = {copy}, .serial = ++serials_[node]};
  }

 private:
  static Setup mirrored() {
    Setup setup = example_setup();
    setup.nodes.push_back({.name = "n4", .machine = 4});
    setup.plan.homes = {{1, 2}, {4, 3}};
    setup.options.fan_out = 1;
    return setup;
  }

  std::map<NodeId, std::int64_t> serials_;
};

}  // namespace myelin::testing
