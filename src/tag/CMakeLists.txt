add_module(tag zanmere_net OpenSSL::Crypto)
