add_module(cli zanmere_lab)
