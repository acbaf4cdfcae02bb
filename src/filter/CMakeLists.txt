add_module(filter zanmere_signaling)
