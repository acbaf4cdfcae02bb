add_module(platform zanmere_control OpenSSL::SSL spdlog::spdlog prometheus-cpp-core)
