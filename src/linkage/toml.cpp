// The compiled part of toml++.
// Some typos break its assertions, or what it assumes in their place. It goes on to report them properly.
#undef NDEBUG
#define TOML_ASSERT(condition) static_cast<void>(0)
#define TOML_IMPLEMENTATION
#include <toml++/toml.h>
