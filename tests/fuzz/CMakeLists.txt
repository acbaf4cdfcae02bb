# One libFuzzer program per NAME_fuzzer.cpp. Every sanitized build compiles them, and `make fuzz`
# also links and runs them.
set(FUZZ_SECONDS 600 CACHE STRING "Duration of each fuzzer's run")
add_custom_target(fuzz)

file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cpp)
file(GLOB support_sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM support_sources ${fuzzer_sources})
add_library(fuzz_support OBJECT EXCLUDE_FROM_ALL ${support_sources})
target_link_libraries(fuzz_support simulation_core zanmere_lab)

foreach(source ${fuzzer_sources})
  cmake_path(GET source STEM name)
  add_library(${name}_object OBJECT EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name}_object fuzz_support)
  add_dependencies(unit_tests fuzz_support ${name}_object)

  add_executable(${name} EXCLUDE_FROM_ALL)
  target_link_libraries(${name} ${name}_object fuzz_support simulation_core atomic -fsanitize=fuzzer)
  add_custom_target(
    run_${name} ${name} -max_total_time=${FUZZ_SECONDS} -max_len=8192 -timeout=10
    -malloc_limit_mb=65 -verbosity=0 -print_funcs=0 -print_final_stats=1
    -artifact_prefix=$<TARGET_FILE:${name}>. $<TARGET_FILE:${name}>.corpus)
  add_dependencies(fuzz run_${name})
endforeach()
