add_module(io zanmere_forward OpenSSL::SSL spdlog::spdlog)
