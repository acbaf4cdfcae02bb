find_package(PkgConfig REQUIRED)
pkg_check_modules(DPDK REQUIRED IMPORTED_TARGET GLOBAL libdpdk)
add_module(dpdk zanmere_packet_io zanmere_tag PkgConfig::DPDK)
# memif.cpp overrides this function for DPDK's drivers.
target_link_options(zanmere_dpdk INTERFACE -Wl,--export-dynamic-symbol=rte_intr_callback_unregister)
