add_module(forwarding zanmere_cli zanmere_dpdk boost_iostreams)
target_include_directories(zanmere_forwarding PUBLIC ..)

add_executable(zanmere-bench main.cpp)
target_link_libraries(zanmere-bench zanmere_forwarding)
