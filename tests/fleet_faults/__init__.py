"""A fault schedule for a cluster with one process on each machine."""
