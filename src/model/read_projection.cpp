#include "model/read_projection.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <ranges>

#include "model/pynn_signs.h"
#include "model/read_connectome.h"
#include "model/read_convolution.h"
#include "model/read_module.h"
#include "model/read_plasticity.h"
#include "model/read_times.h"
#include "model/shapes.h"
#include "model/synapse_file.h"
#include "model/wording.h"

namespace myelin {
namespace {

// In the order of Rule, and then a list that is in a file.
const std::vector<std::string_view>& rule_names() {
  static const std::vector<std::string_view> names = {
      "one_to_one",  "all_to_all", "fixed_outdegree", "fixed_indegree", "fixed_total",
      "probability", "list",       "gaussian",        "convolution",    "file"};
  return names;
}

Rule read_rule(const Field& connect) {
  if (!connect.is_table() && !connect.is_text())
    connect.must_be(R"(a rule such as "all_to_all" or { probability = 0.1 })");
  const std::vector<std::string_view>& names = rule_names();
  const std::string_view name =
      connect.is_text() ? connect.text() : connect.choice(names, "connection rule").label();
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) connect.fail(unknown_name("connection rule", name, names));
  const Rule rule = name == "file" ? Rule::kList : static_cast<Rule>(found - names.begin());
  const bool takes_value = rule > Rule::kAllToAll;
  if (takes_value && connect.is_text())
    connect.fail(fmt::format("write this rule as connect = {{ {} = ... }}", name));
  if (!takes_value && connect.is_table())
    connect.fail(fmt::format("write this rule as connect = \"{}\"", name));
  return rule;
}

void read_gaussian(const Field& gaussian, Projection& projection) {
  if (!gaussian.is_table()) gaussian.must_be("a table such as { sigma = 0.02, outdegree = 50 }");
  gaussian.allow_only({"sigma", "outdegree"}, "gaussian key");
  projection.sigma = gaussian.at("sigma").number(limits::kPositive);
  projection.count = gaussian.at("outdegree").whole(0, limits::kDegree);
}

void read_drawn(const Field& table, const DelayBounds& delays, Projection& projection) {
  const Field connect = table.at("connect");
  const std::string_view name = rule_names()[static_cast<std::size_t>(projection.rule)];
  if (projection.rule == Rule::kProbability) {
    projection.probability = connect.at(name).number(limits::kProbability);
  } else if (projection.rule == Rule::kGaussian) {
    read_gaussian(connect.at(name), projection);
  } else if (connect.is_table()) {
    projection.count =
        connect.at(name).whole(0, projection.rule == Rule::kFixedTotal ? limits::kSynapses : limits::kDegree);
  } else if (projection.rule == Rule::kOneToOne && projection.from.size() != projection.to.size()) {
    connect.fail(fmt::format("one_to_one needs groups of equal size, not {} and {}", projection.from.size(),
                             projection.to.size()));
  }
  if (projection.synapses() > limits::kSynapses)
    connect.fail(past_limit(limits::kSynapses, "synapses in a projection"));
  if (projection.synapses() / projection.from.size() > limits::kSynapsesOfASource)
    connect.fail(past_limit(limits::kSynapsesOfASource, "synapses for each source"));
  projection.weight = read_distribution(table.at("weight"), limits::kAmplitude);
  read_delays(table.at("delay"), delays, projection);
}

void read_convolved(const Field& table, const std::vector<ModuleSpec>& modules, const DelayBounds& delays,
                    Projection& projection) {
  if (const auto unused = table.find("weight"))
    unused->fail("weight would have no effect: a convolution's weights are its kernel");
  projection.convolution = read_convolution(table.at("connect").at("convolution"), modules, projection);
  read_delays(table.at("delay"), delays, projection);
  if (table.find("plasticity")) projection.plasticity.emplace();  // to be refused
  if (const auto fault = convolution_fault(modules, projection)) table.fail(*fault);
  projection.count = convolved_synapses(modules, projection);
  if (projection.synapses() > limits::kSynapses)
    table.fail(past_limit(limits::kSynapses, "synapses in a projection"));
}

SynapseList read_list(const Field& field, const ListBounds& bounds) {
  const std::vector<Field> rows = field.items("an array of rows");
  if (rows.size() > bounds.rows)
    field.fail(past_limit(limits::kListedSynapses, "listed synapses in a model"));
  std::vector<ListedRow> listed;
  for (const Field& row : rows) {
    const std::vector<Field> cells = row.called("a row of list").items("[source, target, weight, delay]", 4);
    const NeuronId source = cells[0].called("source").whole(0, bounds.sources - 1);
    const NeuronId target = cells[1].called("target").whole(0, bounds.targets - 1);
    const std::uint16_t delay = read_delay(cells[3], bounds.delays);
    listed.emplace_back(source, target, cells[2].called("weight").number(limits::kAmplitude), delay);
  }
  return sort_by_source({std::move(listed)});
}

void read_file(const Field& field, const std::filesystem::path& folder, const ListBounds& bounds,
               const ModuleSpec& target, Projection& projection) {
  const std::filesystem::path path = folder / field.text();
  const auto refuse = [&](std::string_view cause) {
    field.fail(fmt::format("cannot read the synapse file {} ({}): {}", in_quotes(field.text()),
                           in_quotes(path.string()), cause));
  };
  std::error_code error;
  const std::uintmax_t bytes = std::filesystem::file_size(path, error);
  if (error) refuse(error.message());
  if (bytes > limits::kSynapseFileBytes) refuse(past_limit(limits::kSynapseFileBytes >> 30U, "GiB"));
  std::ifstream in(path, std::ios::binary);
  if (!in) refuse(std::generic_category().message(errno));
  std::optional<PynnRemark> remark;
  projection.list = read_synapse_file(in, path.string(), bounds, &remark);
  if (!remark) return;
  if (const auto doubt = convert_pynn_signs(*remark, target, projection))
    field.fail(fmt::format("the synapse file {} {}", in_quotes(field.text()), *doubt));
}

void read_listed(const Field& table, const std::filesystem::path& folder, std::size_t most_rows,
                 const DelayBounds& delays, const ModuleSpec& target, Projection& projection) {
  for (const std::string_view key : {"weight", "delay"}) {
    if (const auto unused = table.find(key)) {
      unused->fail(fmt::format("{0} would have no effect: each listed synapse has its own {0}", key));
    }
  }
  const Field connect = table.at("connect");
  const ListBounds bounds{projection.from.size(), projection.to.size(), most_rows, delays};
  if (const std::optional<Field> file = connect.find("file")) {
    read_file(*file, folder, bounds, target, projection);
  } else {
    projection.list = read_list(connect.at("list"), bounds);
  }
  // Without synapses, nobody should have to wait for this projection.
  projection.min_delay = projection.max_delay = delays.most();
  if (projection.list.size() == 0) return;
  const auto [least, greatest] = std::ranges::minmax(std::views::transform(
      projection.list.packed, [&](const std::uint64_t& packed) { return projection.list.delay(packed); }));
  projection.min_delay = least;
  projection.max_delay = greatest;
}

}  // namespace

std::vector<Projection> read_projections(const Field& root, const std::vector<Sensor>& sensors,
                                         GroupReader& groups, SynapseReader& own_rules,
                                         const std::filesystem::path& folder) {
  std::vector<Projection> projections;
  std::size_t rows_left = limits::kListedSynapses;
  std::size_t ranges = 0;
  const auto add = [&](const Field& table, const Group& from, const Group& to) {
    if (projections.size() == limits::kProjections)
      table.fail(past_limit(limits::kProjections, "projections in a model"));
    if ((ranges += from.ranges.size() + to.ranges.size()) > limits::kProjectedRanges)
      table.fail(
          past_limit(limits::kProjectedRanges, "populations in all of a model's projections together"));
    Projection& projection = projections.emplace_back(from, to);
    projection.receptors =
        read_receptors(table, table.find("receptor"), groups.modules()[projection.to.module], projection.to);
    projection.rule = read_rule(table.at("connect"));
    if (projection.rule == Rule::kGaussian || projection.rule == Rule::kConvolution) {
      if (const auto fault = shape_fault(groups.modules(), projection)) table.at("connect").fail(*fault);
    }
    if (const auto seed = table.find("seed")) projection.seed = seed->whole(0, INT64_MAX);
    if (const auto seed = table.find("weight_seed")) {
      if (projection.draws_targets())
        seed->fail("this rule draws each target and weight together, from seed");
      projection.weight_seed = seed->whole(0, INT64_MAX);
    }
    const DelayBounds delays = delay_bounds(groups.modules(), projection.from, projection.to);
    if (projection.rule == Rule::kList) {
      read_listed(table, folder, rows_left, delays, groups.modules()[projection.to.module], projection);
      rows_left -= projection.list.size();
    } else if (projection.rule == Rule::kConvolution) {
      read_convolved(table, groups.modules(), delays, projection);
    } else {
      read_drawn(table, delays, projection);
    }
    if (const auto plasticity = table.find("plasticity"))
      projection.plasticity = read_plasticity(*plasticity, projection, sensors, groups, own_rules);
  };
  for (const Field& table : root.tables("projection")) {
    table.allow_only(
        {"from", "to", "connect", "weight", "delay", "seed", "weight_seed", "plasticity", "receptor"},
        "projection key");
    const Group from = groups.read(table.at("from"));
    add(table, from, groups.read_targets(table.at("to")));
  }
  for (const Field& table : root.tables("connectome")) read_connectome(table, groups, add);
  return projections;
}

}  // namespace myelin
