// A sensor's sample as one tick of a Raster or a Track: the bits of its floats, or its short form after a
// word that no sample has. So a camera's stays short from the client to the thread that computes with it.
// Interventions may have any bits, and are always plain.
#pragma once

#include "base/packed_floats.h"
#include "protocol/raster.h"

namespace myelin {

using SampleRow = std::span<const std::uint32_t>;

// Adds to the tick at to(), which must be empty. A block's intake is hashed into a page's name, so a run
// keeps to one form: the plain one, if it began before numerics 4.
void add_sample(Raster& ticks, const PackedFloats& values, std::uint32_t numerics);
// Overwrites `values`. Throws DecodeError.
void unpack_sample(SampleRow row, std::vector<float>& values);

// Each tick has `channels` values or none, or any number if that is 0. Decoding throws DecodeError.
Bytes encode_samples(const Raster& ticks, std::uint32_t channels);
void decode_samples(ByteView bytes, Tick from, Tick to, std::uint32_t channels, Raster& ticks);

}  // namespace myelin
