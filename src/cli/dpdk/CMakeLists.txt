add_executable(zanmere-dpdk main.cpp)
target_compile_definitions(zanmere-dpdk PRIVATE ZANMERE_VERSION="${PROJECT_VERSION}")
target_link_libraries(zanmere-dpdk zanmere_router zanmere_dpdk)
