add_module(net zanmere_base)
