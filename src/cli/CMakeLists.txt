add_module(cli zanmere_lab)
target_compile_definitions(zanmere_cli PRIVATE ZANMERE_VERSION="${PROJECT_VERSION}")

add_executable(zanmere main.cpp)
target_link_libraries(zanmere zanmere_cli)
add_subdirectory(dpdk)
