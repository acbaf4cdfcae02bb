file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(zanmere-bench ${sources})
target_include_directories(zanmere-bench PRIVATE ..)
target_link_libraries(zanmere-bench zanmere_cli boost_iostreams)
