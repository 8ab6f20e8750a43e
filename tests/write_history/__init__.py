"""Records writes and searches during faults, and checks them against docs/writes.md."""
