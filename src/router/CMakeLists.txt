find_package(PkgConfig REQUIRED)
pkg_check_modules(FIXBUF REQUIRED IMPORTED_TARGET libfixbuf)
add_module(router zanmere_forward zanmere_gateway zanmere_packet_io zanmere_peering
           zanmere_registry zanmere_trace)
target_link_libraries(zanmere_router PRIVATE PkgConfig::FIXBUF)
