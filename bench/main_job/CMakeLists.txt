add_executable(untagged-lab untagged_lab.cpp)
target_link_libraries(untagged-lab zanmere_forwarding)
