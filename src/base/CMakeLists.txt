add_module(base Boost::headers fmt::fmt)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # For cache.h. A processor without this instruction ignores it.
  target_compile_options(zanmere_base PUBLIC -mprfchw)
endif()
