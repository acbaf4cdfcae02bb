find_package(GTest REQUIRED)
add_custom_target(unit_tests)

# One GoogleTest program per module, from the sources in unit/MODULE.
foreach(module ${MODULES} forwarding)
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cpp)
  if(sources)
    add_executable(${module}_test EXCLUDE_FROM_ALL ${sources})
    target_include_directories(${module}_test PRIVATE .)
    target_link_libraries(${module}_test zanmere_${module} GTest::gmock_main rapidcheck)
    add_dependencies(unit_tests ${module}_test)
    add_test(NAME ${module} COMMAND ${module}_test)
  endif()
endforeach()
target_link_libraries(forward_test zanmere_ledger)

add_subdirectory(simulation)
add_subdirectory(fuzz)
add_subdirectory(dpdk)
