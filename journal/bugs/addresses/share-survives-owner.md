# A right to send outlived the owner

- **Found by:** Independent testers (models) of address administration and of recorded histories.
- **Symptom:** A former sender of an excluded range spoofed its next owner.
- **Cause:** Rights ended only for owned addresses, which omit excluded ones.
- **Fix:** Each revision compares the holders, and ends the rights of every address whose holder has changed other than
  by a transfer. The activation ends the rights for addresses without a holder.
- **Cost and limits:** It needs protocol version 4. States and grants also list the excluded addresses of each holder.
- **Test:** `ShareOfExcludedAddressesEndsWithTheirHolder` in `tests/unit/ledger/holder_test.cpp`.
