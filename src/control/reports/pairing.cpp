#include "control/reports/pairing.h"

#include <algorithm>

#include "control/reports/tally.h"

namespace myelin {
namespace {

// Twins whose disks are further apart must be watched. So near the end, the totals need every node's usage.
constexpr Tick kFewBlocks = 4 * kBlockTicks;

std::optional<BlockTally> tally_of(const RunOptions& options, const msg::Report& one,
                                   const msg::Report& other, const BlockSummary& block, bool& differ) {
  BlockTally tally{.from = block.from, .to = block.to};
  for (std::size_t index = 0; index < one.copies.size(); ++index) {
    const std::array copies{find_block(one.copies[index], block.from, block.to),
                            find_block(other.copies[index], block.from, block.to)};
    if (copies[0] == nullptr || copies[1] == nullptr) return std::nullopt;
    differ |= copies[0]->digest != copies[1]->digest;
    add_module(options, one.copies[index].status.module, copies, tally);
  }
  return tally;
}

msg::Sign sign_of(const msg::Report& report) {
  msg::Sign sign{report.usage.node, report.usage.incarnation,
                 report.serial,     report.placement_version,
                 report.reading,    kMaxTick,
                 kMaxTick};
  for (const msg::CopyReport& copy : report.copies) {
    sign.computed = std::min(sign.computed, copy.status.computed);
    sign.durable = std::min(sign.durable, copy.status.durable);
  }
  return sign;
}

bool is_sound(const RunContext& context, const msg::Report& report) {
  const auto is_whole = [&](const msg::CopyReport& copy) {
    const CopyStatus& status = copy.status;
    return status.live && status.base <= context.progress.saved && status.gap_from >= status.gap_to &&
           status.lists_lacking == 0 && status.held + kFewBlocks < context.progress.end;
  };
  return report.trouble.empty() && report.failure.empty() && report.reading.clock == context.progress.clock &&
         std::ranges::all_of(report.copies, is_whole);
}

bool are_level(const RunOptions& options, const msg::Report& one, const msg::Report& other) {
  const Tick between_reports = (one.reading.time - other.reading.time) / kTickLength;
  return std::ranges::equal(one.copies, other.copies, [&](const auto& own, const auto& twin) {
    const Tick ahead = own.status.computed - twin.status.computed - between_reports;
    return std::abs(ahead) <= std::max(options.lead, kDefaultLead) / kTickLength &&
           std::abs(own.status.durable - twin.status.durable) < kFewBlocks;
  });
}

msg::Report without_blocks(msg::Report report) {
  for (msg::CopyReport& copy : report.copies) copy.blocks.clear();
  return report;
}

}  // namespace

NodeId mirror_of(const RunContext& context, const msg::Report& report) {
  if (report.copies.empty()) return kNoNode;
  const NodeId node = report.usage.node;
  const NodeId twin = context.placement.twin(report.copies.front().status.module, node);
  const auto is_shared = [&](const msg::CopyReport& copy) {
    return context.placement.held_only_by(copy.status.module, node, twin);
  };
  return std::ranges::all_of(report.copies, is_shared) ? twin : kNoNode;
}

std::optional<msg::Pair> pair_up(const RunContext& context, const msg::Report& one,
                                 const msg::Report& other) {
  const RunOptions& options = context.run->options;
  const auto module_of = [](const msg::CopyReport& copy) { return copy.status.module; };
  if (!std::ranges::equal(one.copies, other.copies, {}, module_of, module_of)) return std::nullopt;
  msg::Pair pair{sign_of(one), sign_of(other)};
  std::ranges::transform(one.copies, std::back_inserter(pair.modules), module_of);
  bool differ = false;
  for (const BlockSummary& block : one.copies.front().blocks) {
    if (auto tally = tally_of(options, one, other, block, differ)) pair.blocks.push_back(std::move(*tally));
  }
  if (differ) return std::nullopt;
  pair.quiet = is_sound(context, one) && is_sound(context, other) && are_level(options, one, other);
  pair.reports = {without_blocks(one), without_blocks(other)};
  return pair;
}

void follow_sign(const msg::Sign& sign, const std::vector<ModuleId>& modules, Tick saved,
                 msg::Report& report) {
  report.usage.node = sign.node;
  report.usage.incarnation = sign.incarnation;
  report.serial = sign.serial;
  report.placement_version = sign.placement_version;
  report.reading = sign.reading;
  report.trouble.clear();
  report.failure.clear();
  report.copies.resize(modules.size());
  for (std::size_t index = 0; auto& [status, blocks] : report.copies) {
    blocks.clear();
    status = {.module = modules[index++],
              .computed = sign.computed,
              .live = true,
              .base = std::min(status.base, saved),
              .durable = sign.durable,
              .held = sign.durable,
              .tick_cost = status.tick_cost,
              .tick_events = status.tick_events};
  }
}

}  // namespace myelin
