add_module(packet_io zanmere_platform)
add_subdirectory(dpdk)
