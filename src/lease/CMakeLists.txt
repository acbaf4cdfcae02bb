add_module(lease zanmere_alliance)
