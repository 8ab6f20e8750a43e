"""Measures other systems on the same data. Each needs only NumPy and its own package."""
