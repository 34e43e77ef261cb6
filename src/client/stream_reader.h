// For programs that have only src/ on their include path.
#pragma once

#include "../../include/client/stream_reader.h"
