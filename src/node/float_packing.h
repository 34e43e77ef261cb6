// A module's state is mostly floats, whose signs and exponents are nearly all alike. The rest is noise.
#pragma once

#include "base/types.h"

namespace myelin {

// Takes any bytes. Floats of one magnitude lose a fifth of theirs, wherever they begin, and others gain few.
Bytes pack_floats(ByteView plain);
// Throws DecodeError.
Bytes unpack_floats(ByteView packed);

}  // namespace myelin
