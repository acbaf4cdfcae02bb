# One address decided whether a 6to4 relay exists

**Found by** an independent tester (a model) of the fixes to rules and clocks.

Registering or excluding `2002::` unprotected or cut off all sites. A relay is now any protected /22 of 6to4.
Test: `test_six_to_four.py`.
