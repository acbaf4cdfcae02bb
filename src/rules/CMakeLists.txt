add_module(rules zanmere_alliance)
