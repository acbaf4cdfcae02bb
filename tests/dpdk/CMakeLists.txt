add_executable(memif-load memif_load.cpp)
target_link_libraries(memif-load zanmere_lab zanmere_dpdk)
