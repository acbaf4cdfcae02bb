add_module(gateway zanmere_platform mnl nftables systemd)

add_executable(zanmere-gateway main.cpp)
target_link_libraries(zanmere-gateway zanmere_gateway)
