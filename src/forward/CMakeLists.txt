add_module(forward zanmere_path)
