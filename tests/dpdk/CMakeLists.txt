add_executable(memif-load memif_load.cpp)
target_link_libraries(memif-load zanmere_lab zanmere_dpdk)

add_executable(device_test EXCLUDE_FROM_ALL device_test.cpp)
target_link_libraries(device_test zanmere_dpdk GTest::gmock_main)
add_dependencies(unit_tests device_test)
add_test(NAME device COMMAND device_test)
