add_module(forward zanmere_path zanmere_filter)
