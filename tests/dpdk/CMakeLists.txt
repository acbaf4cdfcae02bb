add_executable(memif-load memif_load.cpp)
target_link_libraries(memif-load zanmere_lab zanmere_dpdk)

# A process can start DPDK only once, so each of these is a program of its own.
foreach(name device memif worker_port)
  add_executable(${name}_test EXCLUDE_FROM_ALL ${name}_test.cpp)
  target_link_libraries(${name}_test zanmere_dpdk GTest::gmock_main)
  add_dependencies(unit_tests ${name}_test)
  add_test(NAME ${name} COMMAND ${name}_test)
endforeach()
target_link_options(worker_port_test PRIVATE -Wl,--wrap=_ZN7zanmere15read_boot_clockEv)
