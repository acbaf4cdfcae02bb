find_package(benchmark REQUIRED)

add_executable(mac_benchmark mac_benchmark.cpp)
target_link_libraries(mac_benchmark zanmere_tag benchmark::benchmark)

add_executable(range_table_benchmark range_table_benchmark.cpp)
target_include_directories(range_table_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(range_table_benchmark zanmere_config benchmark::benchmark)
