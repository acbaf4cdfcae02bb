add_module(ledger zanmere_lease)
