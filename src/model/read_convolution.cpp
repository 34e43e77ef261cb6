#include "model/read_convolution.h"

#include <fmt/ranges.h>

#include <numeric>

#include "model/array_file.h"
#include "model/shapes.h"
#include "model/wording.h"

namespace myelin {
namespace {

constexpr std::string_view kKernelShape =
    "[target maps, source maps, rows, columns], or the last two or three";

std::vector<std::size_t> sides_of_kernel(const Field& table) {
  std::vector<std::size_t> sides;
  const Field kernel = table.at("kernel");
  if (ArrayFile::is_named_by(kernel)) {
    for (const Field& side : table.at("shape").items(kKernelShape))
      sides.push_back(side.called("each side of shape").whole(1, limits::kKernelWeights));
  } else {
    if (const auto shape = table.find("shape")) shape->fail("only a kernel in a file needs a shape");
    for (std::vector<Field> items = kernel.items("an array of rows, or { file = ... }"); !items.empty();) {
      sides.push_back(items.size());
      items = items[0].is_array() ? items[0].items("") : std::vector<Field>();
    }
  }
  if (sides.size() < 2 || sides.size() > 4)
    kernel.fail(fmt::format("a kernel's shape is {}, not [{}]", kKernelShape, fmt::join(sides, ", ")));
  if (std::accumulate(sides.begin(), sides.end(), 1.0, std::multiplies()) > limits::kKernelWeights)
    kernel.fail(past_limit(limits::kKernelWeights, "weights in a kernel"));
  return sides;
}

float weight_in(const Field& field) {
  return static_cast<float>(field.called("a weight of the kernel").number(limits::kAmplitude));
}

void append_weights(const Field& field, std::span<const std::size_t> sides, std::vector<float>& weights) {
  if (sides.empty()) return weights.push_back(weight_in(field));
  for (const Field& item : field.called("a part of the kernel")
                               .items(fmt::format("an array of {}, as the first is", sides[0]), sides[0]))
    append_weights(item, sides.subspan(1), weights);
}

std::vector<float> read_weights(const Field& kernel, std::span<const std::size_t> sides) {
  std::vector<float> weights;
  if (!ArrayFile::is_named_by(kernel)) {
    append_weights(kernel, sides, weights);
    return weights;
  }
  const ArrayFile file(kernel);
  const std::size_t size = std::accumulate(sides.begin(), sides.end(), std::size_t{1}, std::multiplies());
  if (file.size() != size) file.size_must_be(fmt::format("an array of {}, as shape says", size));
  file.for_each([&](std::size_t /*index*/, const Field& weight) { weights.push_back(weight_in(weight)); });
  return weights;
}

// For rows and for columns.
std::array<std::uint32_t, 2> read_pair(const std::optional<Field>& field, std::uint32_t least) {
  if (!field) return {least, least};
  const auto read = [&](const Field& one) -> std::uint32_t { return one.whole(least, limits::kNeurons); };
  if (!field->is_array()) return {read(*field), read(*field)};
  const std::vector<Field> both = field->items("a number, or [rows, columns]", 2);
  return {read(both[0]), read(both[1])};
}

std::array<std::uint32_t, 2> read_padding(const std::optional<Field>& field, std::uint32_t rows,
                                          std::uint32_t columns) {
  if (!field || !field->is_text()) return read_pair(field, 0);
  if (field->text() != "same") field->must_be(R"(a number, [rows, columns] or "same")");
  if (rows % 2 == 0 || columns % 2 == 0) field->fail(R"(padding = "same" needs a kernel with odd sides)");
  return {rows / 2, columns / 2};
}

}  // namespace

Convolution read_convolution(const Field& table, const std::vector<ModuleSpec>& modules,
                             const Projection& projection) {
  if (!table.is_table()) table.must_be("a table such as { kernel = [[1, -1]], stride = 1, padding = 0 }");
  table.allow_only({"kernel", "shape", "stride", "padding"}, "convolution key");
  const std::vector<std::size_t> sides = sides_of_kernel(table);
  const std::size_t from = shape_of(modules, projection.from).maps;
  const std::size_t to = shape_of(modules, projection.to).maps;
  const std::uint32_t rows = sides[sides.size() - 2];
  const std::uint32_t columns = sides.back();
  // With fewer sides, one population has a single map, and the number of weights says enough.
  if (sides.size() == 4 ? sides[0] != to || sides[1] != from : from > 1 && to > 1) {
    table.at("kernel").fail(
        fmt::format("the targets have {0} maps and the sources {1}, so the kernel needs the shape ({0}, {1}, "
                    "{2}, {3}), not ({4})",
                    to, from, rows, columns, fmt::join(sides, ", ")));
  }
  const auto stride = read_pair(table.find("stride"), 1);
  const auto padding = read_padding(table.find("padding"), rows, columns);
  return {{rows, stride[0], padding[0]},
          {columns, stride[1], padding[1]},
          read_weights(table.at("kernel"), sides)};
}

}  // namespace myelin
