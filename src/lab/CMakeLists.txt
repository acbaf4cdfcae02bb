add_module(lab zanmere_router)
