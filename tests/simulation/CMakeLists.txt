file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
# Objects precede libraries in a link, so those of fast_keys.cpp replace the real functions.
add_library(simulation_core OBJECT EXCLUDE_FROM_ALL ${sources})
target_include_directories(simulation_core PUBLIC ..)
target_link_libraries(simulation_core zanmere_forward zanmere_peering zanmere_registry zanmere_trace)
# next_release.cpp intercepts the calls to these functions.
set(UPDATE_OWNERSHIP_SYMBOL _ZN7zanmere16update_ownershipERKNS_13AllianceStateERS0_)
set(DECODE_LOG_ENTRY_SYMBOL _ZN7zanmere16decode_log_entryESt4spanIKhLm18446744073709551615EEh)
set(PROPOSE_COMMAND_SYMBOL _ZN7zanmere9Consensus15propose_commandESt6vectorIhSaIhEE)
foreach(name UPDATE_OWNERSHIP_SYMBOL DECODE_LOG_ENTRY_SYMBOL PROPOSE_COMMAND_SYMBOL)
  set_property(SOURCE next_release.cpp APPEND PROPERTY COMPILE_DEFINITIONS ${name}="${${name}}")
  target_link_options(simulation_core INTERFACE -Wl,--wrap=${${name}})
endforeach()

add_executable(simulation EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(simulation simulation_core)
add_dependencies(unit_tests simulation)

file(GLOB scenario_sources CONFIGURE_DEPENDS scenarios/*.cpp)
add_executable(scenario_test EXCLUDE_FROM_ALL ${scenario_sources})
target_link_libraries(scenario_test simulation_core GTest::gmock_main)
add_dependencies(unit_tests scenario_test)
add_sharded_test(scenario_test)

file(GLOB path_sources CONFIGURE_DEPENDS paths/*.cpp)
add_executable(path_simulation EXCLUDE_FROM_ALL ${path_sources})
target_link_libraries(path_simulation simulation_core GTest::gtest_main)
add_dependencies(simulation path_simulation)
add_sharded_test(path_simulation)

# Several tests, so that CTest runs them in parallel. A schedule is far slower under sanitizers.
set(schedule_count 50)
set(many_borders_count 10)
if(SANITIZE)
  set(schedule_count 1)
  set(many_borders_count 1)
endif()
foreach(random_seed RANGE 0 750 50)
  add_test(NAME simulation_${random_seed}
           COMMAND simulation --seed ${random_seed} --count ${schedule_count})
endforeach()
add_test(NAME many_borders_simulation COMMAND simulation --borders 7 --count ${many_borders_count})
add_test(NAME peering_simulation COMMAND simulation --peering --count ${schedule_count})
foreach(random_seed 0 50)
  add_test(NAME upgrade_simulation_${random_seed}
           COMMAND simulation --upgrade --seed ${random_seed} --count ${schedule_count})
endforeach()
