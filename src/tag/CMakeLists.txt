add_module(tag zanmere_net OpenSSL::Crypto sodium)

# Only these files may use instructions beyond the baseline. mac.cpp selects one at run time.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set(options -mavx2 -maes -mpclmul)
  set_property(SOURCE mac_clmul128.cpp PROPERTY COMPILE_OPTIONS ${options})
  list(APPEND options -mvpclmulqdq)
  set_property(SOURCE mac_clmul256.cpp PROPERTY COMPILE_OPTIONS ${options})
  # GCC 12 raises -Wuninitialized in its own AVX-512 headers.
  list(APPEND options -mavx512bw -mavx512vl -mbmi2 -Wno-uninitialized)
  set_property(SOURCE mac_clmul512.cpp PROPERTY COMPILE_OPTIONS ${options})
endif()
