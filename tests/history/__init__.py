"""Records what clients send and receive, and checks it against docs/reference/guarantees.md."""
