file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(test_sim_room ${sources} ../life_cycle/site.cpp)
target_link_libraries(test_sim_room PRIVATE sim_world node client GTest::gmock GTest::gtest_main)
gtest_discover_tests(test_sim_room DISCOVERY_MODE PRE_TEST)
