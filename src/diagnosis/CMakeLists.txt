add_module(diagnosis zanmere_rules)
