add_module(router zanmere_registry)
