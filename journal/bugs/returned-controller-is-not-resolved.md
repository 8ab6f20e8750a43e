# Nodes found a controller late if its DNS name had been missing

**Found by** an independent test with a simulated Kubernetes name server.

**How it showed.** A controller's pod was pending for 125 s, and later took over. All nodes still dialed its old address, and
refused every write for 34 to 50 s.

**Cause.** After a failed lookup, gRPC's resolver has its own backoff, which grows to 120 s. No channel argument limits it.

**Failed attempt.** `ChannelResetConnectionBackoff` on each failed channel passed the first script by chance, with 2 s. A count of
the lookups showed that it resets only the backoff of connections: 10 lookups took 108 s.

**Fix.** While a channel has failed, `RenewingChannel` tries a new one every 2 s, and adopts one that connects. Replacing it at
once would make calls to an unreachable server wait for the connection timeout. All long-lived channels use it: to controllers,
to etcd and between nodes. The test's 11 lookups now take under 10 s.

Calls to controllers also treat `INTERNAL`, which gRPC returns if a proxy resets the stream, as an attempt without a result. It
was reported as a definite failure, even after a commit.

Python's `AdminClient` with TLS already connects through a local tunnel, which resolves the name for each attempt. It now does so without TLS too,
unless the host is an IP address or `localhost`.

**Cost.** More connection attempts to a server that is down, and one thread for each named controller of an `AdminClient`.

**Tests.** `test_lookups_of_a_missing_controller_name_do_not_become_rare`, `test_admin_client_finds_a_controller_whose_name_was_missing` and `test_reset_stream_is_an_unknown_outcome`.
