find_package(GTest REQUIRED)
include(GoogleTest)

add_subdirectory(sim)
add_subdirectory(fuzz)

# tests/unit/NAME/ tests the library of src/NAME/.
file(GLOB folders CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(name ${folders})
  file(GLOB sources CONFIGURE_DEPENDS unit/${name}/*.cpp)
  if(sources)
    add_executable(test_${name} ${sources})
    target_include_directories(test_${name} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
    target_link_libraries(test_${name} PRIVATE ${name} sim_world GTest::gmock GTest::gtest_main)
    gtest_discover_tests(test_${name} DISCOVERY_MODE PRE_TEST)
  endif()
endforeach()
if(MYELIN_SANITIZE)
  set_source_files_properties(unit/engine/full_size_graph_test.cpp PROPERTIES COMPILE_DEFINITIONS MYELIN_SANITIZED)
endif()

add_executable(recording_client faults/recording_client.cpp)
target_link_libraries(recording_client PRIVATE client CLI11::CLI11)

# Python and the shell load these too, and they have no sanitizer's runtime.
foreach(source faults/slow_clock.cpp system/other_systems.cpp)
  cmake_path(GET source STEM name)
  add_library(${name} MODULE ${source})
  target_compile_options(${name} PRIVATE -fno-sanitize=all)
  target_link_options(${name} PRIVATE -fno-sanitize=all)
endforeach()
