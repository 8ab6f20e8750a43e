"""Records writes and searches during faults, and checks them against docs/guides/writing.md."""
