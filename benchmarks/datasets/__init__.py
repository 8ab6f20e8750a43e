"""Builds benchmark datasets from real photographs and English text; see README.md."""
