find_package(PkgConfig REQUIRED)
pkg_check_modules(DPDK REQUIRED IMPORTED_TARGET GLOBAL libdpdk)
add_module(dpdk zanmere_packet_io zanmere_tag PkgConfig::DPDK)
