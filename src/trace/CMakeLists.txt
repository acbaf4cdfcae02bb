add_module(trace zanmere_filter)
