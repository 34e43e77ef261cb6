# The program is one file, which needs only the C and C++ runtimes. Debian has no archives of some libraries,
# so src/linkage/ compiles those from their headers. See journal/linkage.md.

find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(hwy REQUIRED IMPORTED_TARGET GLOBAL libhwy)

# A library that is used with the package's flags, but without its shared object.
function(linkage_library name package)
  add_library(${name}_static STATIC src/linkage/${name}.cpp)
  foreach(property COMPILE_DEFINITIONS COMPILE_OPTIONS INCLUDE_DIRECTORIES)
    set(value $<TARGET_PROPERTY:${package},INTERFACE_${property}>)
    set_property(TARGET ${name}_static APPEND PROPERTY ${property} ${value})
    set_property(TARGET ${name}_static APPEND PROPERTY INTERFACE_${property} ${value})
  endforeach()
  target_link_libraries(${name}_static PUBLIC ${ARGN})
endfunction()

linkage_library(fmt fmt::fmt)
linkage_library(spdlog spdlog::spdlog fmt_static)
linkage_library(toml tomlplusplus::tomlplusplus)
linkage_library(highway PkgConfig::hwy)

foreach(isa sse2 avx2 avx512f)
  add_library(xxh3_${isa} STATIC src/linkage/xxhash.cpp)
  target_include_directories(xxh3_${isa} PRIVATE src)
  # GCC 12 warns of its own AVX-512 headers.
  target_compile_options(xxh3_${isa} PRIVATE -m${isa} -O3 -Wno-maybe-uninitialized -Wno-uninitialized -DMYELIN_XXH3=xxh3_${isa})
endforeach()

set(wait_symbol _ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE)
add_library(older_libstdcxx STATIC src/linkage/libstdcxx.cpp)
target_compile_definitions(older_libstdcxx PRIVATE MYELIN_WAIT_SYMBOL="${wait_symbol}")
target_link_options(older_libstdcxx INTERFACE LINKER:--wrap=${wait_symbol} LINKER:-u,__wrap_${wait_symbol})
