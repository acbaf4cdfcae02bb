add_module(gateway zanmere_platform mnl nftables systemd)

add_executable(zanmere-gateway main.cpp)
target_link_libraries(zanmere-gateway zanmere_gateway)
# firewall.cpp overrides this function for libnftables.
target_link_options(zanmere-gateway PRIVATE -Wl,--export-dynamic-symbol=mnl_socket_open)
