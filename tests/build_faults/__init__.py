"""Injects faults into builds at exact protocol steps, through gRPC proxies."""
