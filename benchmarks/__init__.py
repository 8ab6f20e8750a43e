"""Benchmark datasets and scripts; see README.md."""
