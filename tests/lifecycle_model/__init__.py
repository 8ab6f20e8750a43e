"""Runs seeded sequences of lifecycle steps on a cluster, and compares it with a reference model."""
