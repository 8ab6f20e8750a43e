"""Fault injection into a local cluster while a history is recorded."""
