# Each target's files are compiled as one unit, since most of the time goes into the headers that they share.
# So private names must differ within a folder. See journal/build-time.md.
if(NOT DEFINED CMAKE_UNITY_BUILD)
  set(CMAKE_UNITY_BUILD ON)
endif()
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
# GCC takes the files of a unit for headers, where a member of a private type would be a mistake.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)

# Highway includes a file of kernels once for each instruction set.
file(GLOB_RECURSE kernels CONFIGURE_DEPENDS src/*_kernels.cpp)

# The simulation has the linker replace functions of these files, which works only between object files.
set(wrapped
  src/client/repair/record_check.cpp src/client/cluster/roll_call.cpp src/consensus/member.cpp src/engine/module_engine.cpp
  src/fork/node_disk.cpp src/launch/interrupts.cpp src/launch/model_costs.cpp src/node/joining.cpp
  src/platform/posix/interruption.cpp src/platform/posix/posix_host.cpp)

set_source_files_properties(${kernels} ${wrapped} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
