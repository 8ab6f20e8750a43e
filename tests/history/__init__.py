"""Records what clients send and receive, and checks the record against docs/guarantees.md."""
