# The harness of the network and clock faults could deadlock

**Found by** a developer (a model), in a run of all tests.

**How it showed.** `test_clock_skew` hung once while it restarted a node.

**Cause.** `subprocess.run(group=...)` calls `fork()` instead of `vfork()`. The stack showed OpenBLAS's fork handler
waiting for one of its threads, while the recorder's threads were running.

**Fix.** `setpriv` sets the group, so no fork handler runs. The faults, limits, workload and seed are unchanged.

**Tests.** `test_clock_skew` and `test_network_faults_and_a_full_disk` use it. The race has no test of its own.
