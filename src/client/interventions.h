// For programs that have only src/ on their include path.
#pragma once

#include "../../include/client/interventions.h"
