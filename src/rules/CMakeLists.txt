add_module(rules zanmere_lease)
