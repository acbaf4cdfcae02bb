# A share cut off a 6to4 site

**Found by** an independent tester (a model) of the fixes to rules and clocks.

The site and its IPv4 address had to have the same senders. Only those of the IPv4 address count now.
Test: `test_six_to_four.py`.
