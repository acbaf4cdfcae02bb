find_package(GTest REQUIRED)
add_custom_target(unit_tests)

# Lets CTest run the cases of one GoogleTest program in parallel.
function(add_sharded_test program)
  foreach(shard RANGE 15)
    add_test(NAME ${program}_${shard} COMMAND ${program})
    set_tests_properties(${program}_${shard} PROPERTIES ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=16;GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()

# One GoogleTest program per module, from the sources in unit/MODULE.
foreach(module ${MODULES} forwarding)
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cpp)
  if(sources)
    add_executable(${module}_test EXCLUDE_FROM_ALL ${sources})
    target_include_directories(${module}_test PRIVATE .)
    target_link_libraries(${module}_test zanmere_${module} GTest::gmock_main rapidcheck)
    add_dependencies(unit_tests ${module}_test)
    if(module STREQUAL "ledger")
      # Its address model takes minutes under the sanitizers.
      add_sharded_test(ledger_test)
    else()
      add_test(NAME ${module} COMMAND ${module}_test)
    endif()
  endif()
endforeach()
target_link_libraries(forward_test zanmere_ledger)

add_subdirectory(simulation)
add_subdirectory(fuzz)
add_subdirectory(dpdk)
