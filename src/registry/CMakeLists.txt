add_module(registry zanmere_io)
