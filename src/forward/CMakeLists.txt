add_module(forward zanmere_alliance)
