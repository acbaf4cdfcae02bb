"""Compares a running router with a model of the documented protocol and rules."""
