add_module(alliance zanmere_tag zstd)
