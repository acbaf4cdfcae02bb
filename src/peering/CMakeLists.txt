add_module(peering zanmere_signaling)
