"""Tools for tests that treat the program as a black box."""
