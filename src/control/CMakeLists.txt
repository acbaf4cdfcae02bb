add_module(control zanmere_ledger)
