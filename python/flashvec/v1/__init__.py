"""The messages of the public API, generated from proto/flashvec/v1."""
