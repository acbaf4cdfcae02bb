add_module(service zanmere_config systemd)
