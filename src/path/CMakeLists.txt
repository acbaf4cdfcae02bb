add_module(path zanmere_tag)
