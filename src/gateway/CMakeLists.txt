add_module(gateway zanmere_platform zanmere_rules bpf mnl nftables systemd)

# Clang compiles the kernel's programs, and programs.cpp embeds the result.
find_program(BPF_COMPILER clang++-14 REQUIRED)
set(bpf_source ${CMAKE_CURRENT_SOURCE_DIR}/bpf/programs.bpf.cpp)
set(bpf_object ${CMAKE_CURRENT_BINARY_DIR}/programs.bpf.o)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set(bpf_definitions -DZANMERE_HAS_ORDERED_LOADS)
endif()
add_custom_command(
  OUTPUT ${bpf_object}
  COMMAND ${BPF_COMPILER} -std=c++20 -target bpf -mcpu=v3 -O2 -g -ffreestanding -fno-exceptions
          -fno-rtti -Wall -Wextra -Werror -Wno-missing-field-initializers ${bpf_definitions}
          # libbpf cannot link a call of an inline function.
          -mllvm -inline-threshold=100000
          -ffile-prefix-map=${PROJECT_SOURCE_DIR}=. -I${PROJECT_SOURCE_DIR}/src
          -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
          -MD -MF ${bpf_object}.d -c ${bpf_source} -o ${bpf_object}
  DEPENDS ${bpf_source}
  DEPFILE ${bpf_object}.d)
get_target_property(sources zanmere_gateway SOURCES)
list(REMOVE_ITEM sources bpf/programs.bpf.cpp)
set_property(TARGET zanmere_gateway PROPERTY SOURCES ${sources})
# This target is never built. It only gives clang-tidy a command for the programs.
add_library(bpf_lint OBJECT EXCLUDE_FROM_ALL ${bpf_source})
target_include_directories(bpf_lint PRIVATE ${PROJECT_SOURCE_DIR}/src)
set_source_files_properties(programs.cpp PROPERTIES OBJECT_DEPENDS ${bpf_object}
                            COMPILE_DEFINITIONS ZANMERE_BPF_OBJECT="${bpf_object}")

add_executable(zanmere-gateway main.cpp)
target_link_libraries(zanmere-gateway zanmere_gateway)
# firewall.cpp overrides this function for libnftables.
target_link_options(zanmere-gateway PRIVATE -Wl,--export-dynamic-symbol=mnl_socket_open)
