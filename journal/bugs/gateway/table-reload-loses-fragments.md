# A replacement of the nftables tables lost fragmented datagrams

- **Found by:** A developer (a model), because a NAT test lost 1 of 20 datagrams in about one of six runs.
- **Symptom:** On a gateway with connection tracking, 20 replacements lost 24 of 1,876 fragmented datagrams.
- **Cause:** For a moment, a packet passes both the old and the new chains. A fragment then got its [alias](fragments-bypass-nat.md) twice, and
  the second one overwrote the saved bits of its source.
- **Fix:** A fragment that has an alias gets no other.
- **Cost and limits:** One more rule for fragments.
- **Test:** `test_replacement_of_the_tables_loses_no_fragment` in `tests/tun/test_translated_fragments.py`.
