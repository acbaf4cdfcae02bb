add_module(path zanmere_diagnosis)
