add_library(sim_world STATIC world/disk.cpp world/machine.cpp world/network.cpp world/tick_loop.cpp world/timeline.cpp)
target_include_directories(sim_world PUBLIC ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(sim_world PUBLIC platform)

add_executable(test_sim_world world/world_test.cpp)
target_link_libraries(test_sim_world PRIVATE sim_world GTest::gtest_main)
gtest_discover_tests(test_sim_world DISCOVERY_MODE PRE_TEST)

add_library(sim_brains STATIC growth/brains.cpp)
target_link_libraries(sim_brains PUBLIC sim_world node client)
add_executable(test_sim_growth growth/growth_test.cpp)
target_link_libraries(test_sim_growth PRIVATE sim_brains GTest::gtest_main)
gtest_discover_tests(test_sim_growth DISCOVERY_MODE PRE_TEST)

set(join_current _ZN6myelin12join_currentERNS_5FilesERKNS_12NodeIdentityE)
add_executable(growth_bench growth/growth_bench.cpp)
target_link_libraries(growth_bench PRIVATE sim_brains CLI11::CLI11)
target_compile_definitions(growth_bench PRIVATE JOIN_CURRENT_SYMBOL="${join_current}")
target_link_options(growth_bench PRIVATE LINKER:--wrap=${join_current})

add_executable(test_sim_life_cycle life_cycle/life_cycle_test.cpp life_cycle/site.cpp cluster/scenario.cpp
               cluster/random_model.cpp)
target_link_libraries(test_sim_life_cycle PRIVATE sim_world node client GTest::gtest_main)
gtest_discover_tests(test_sim_life_cycle DISCOVERY_MODE PRE_TEST)

file(GLOB cluster_sources CONFIGURE_DEPENDS archive/*.cpp cluster/*.cpp fork/*.cpp)
add_executable(myelin_sim main.cpp life_cycle/site.cpp ${cluster_sources})
target_link_libraries(myelin_sim PRIVATE sim_world node fork CLI11::CLI11)

# See cluster/wrapped.cpp.
set(build_engine _ZN6myelin6Engine5buildERKNS_5ModelERKNS_6WiringEjRKNS_13EngineOptionsERNS_8ParallelE)
set(open_log _ZN6myelin13ReplicatedLog4openERNS_4HostERNS_7LogUserENS_10LogOptionsE)
target_compile_definitions(myelin_sim PRIVATE BUILD_ENGINE_SYMBOL="${build_engine}" OPEN_LOG_SYMBOL="${open_log}")
target_link_options(myelin_sim PRIVATE LINKER:--wrap=${build_engine},--wrap=${open_log})

set(seeds_in_shard 50)
if(MYELIN_SANITIZE STREQUAL thread)
  set(seeds_in_shard 5)  # A seed runs on one thread, so more of them would show it nothing.
endif()
foreach(shard RANGE 7)
  math(EXPR first "${shard} * ${seeds_in_shard}")
  math(EXPR last "${first} + ${seeds_in_shard} - 1")
  add_test(NAME sim.seeds_${first}_to_${last} COMMAND myelin_sim --seeds ${first}..${last})
endforeach()
add_test(NAME sim.modules_in_parts COMMAND myelin_sim --seeds 1000..1059)
add_test(NAME sim.experiments COMMAND myelin_sim --seeds 2000..2059)
add_test(NAME sim.experiments_in_parts COMMAND myelin_sim --seeds 3000..3039)
add_test(NAME sim.mirrors_under_relays COMMAND myelin_sim --seeds 8000..8039)
add_test(NAME sim.learning COMMAND myelin_sim --seeds 4000..4059)
add_test(NAME sim.learning_in_parts_with_experiments COMMAND myelin_sim --seeds 7000..7039)
add_test(NAME sim.learning_in_forks COMMAND myelin_sim --forks --seeds 4000..4029)
add_test(NAME sim.learning_in_many_runs COMMAND myelin_sim --many-runs --seeds 4000..4019)
add_test(NAME sim.many_runs COMMAND myelin_sim --many-runs --seeds 0..39)
add_test(NAME sim.many_runs_in_parts COMMAND myelin_sim --many-runs --seeds 1000..1009)
add_test(NAME sim.forks COMMAND myelin_sim --forks --seeds 0..39)
add_test(NAME sim.forks_of_experiments_in_parts COMMAND myelin_sim --forks --seeds 3000..3029)
add_test(NAME sim.noise COMMAND myelin_sim --mode noise --seeds 0..19)
add_test(NAME sim.drift COMMAND myelin_sim --mode drift --seeds 0..11)
if(NOT MYELIN_SANITIZE)  # It simulates minutes.
  add_test(NAME sim.series COMMAND myelin_sim --mode series --seed 1)
  add_test(NAME sim.late COMMAND myelin_sim --mode late --seed 0)
endif()
add_test(NAME sim.a_seed_repeats_itself COMMAND myelin_sim --seeds 400..419 --twice)

# Passes if the check that should catch the planted bug does so on some seed.
function(must_catch plant seeds complaint)
  add_test(NAME sim.catches_${plant} COMMAND myelin_sim --plant ${plant} --mode storm --seeds ${seeds} ${ARGN})
  set_tests_properties(sim.catches_${plant} PROPERTIES PASS_REGULAR_EXPRESSION "seed [0-9]+: [^\n]*(${complaint})")
endfunction()
must_catch(skipped-sync 0..9 "is synced on [01] machines")
must_catch(duplicated-frame 0..29 "the record of .* and the oracle disagree")
must_catch(early-spike 0..29 "the record of .* and the oracle disagree")
must_catch(empty-disk-vote 0..999
           "of the log changed|follows tick|older state|moved back|log contradicts|intake of .* disagree|log_state.cpp.*invariant" --fail-fast)
