find_package(SQLite3 3.37 REQUIRED)
add_module(registry zanmere_service SQLite::SQLite3
           ${UNPACKED_PREFIX}/lib/${CMAKE_LIBRARY_ARCHITECTURE}/libraft.a)
