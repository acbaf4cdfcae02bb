add_module(ledger zanmere_alliance)
