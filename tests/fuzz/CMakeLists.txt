add_executable(test_fuzz decoders_test.cpp equations_test.cpp files_test.cpp mutate.cpp packet_test.cpp small_run.cpp wire_test.cpp)
target_link_libraries(test_fuzz PRIVATE node sim_world GTest::gtest_main)
gtest_discover_tests(test_fuzz DISCOVERY_MODE PRE_TEST)
