# A repeated `upsert` or `update` command was refused although its first run was committed

**Found by** an independent test.

**Symptom.** After a build had removed or retyped an attribute, the same command with the same `--request-id` failed as invalid. If the new schema selected
other columns of the file, it failed as a write with other contents. Both errors suggest that nothing was written.

**Cause.** The command reads and validates its files with the served schema before any request id reaches the leader.

| Option | Result |
| --- | --- |
| Look up only the request id | Cannot tell whether the input is the same, or whether all calls were committed |
| Record a last call with a checksum of the files | Absent exactly when the first run was interrupted after its commit |
| Send the calls of the earlier schema to the nodes | Those that are still valid would be written, although the command is not |
| **Read the files with each stored version's schema, and look up the calls on the controller** | Chosen. It compares all contents and writes nothing |

If only some calls are found, or no stored version has the earlier schema, the error says that an earlier run wrote rows.

**Cost.** One more controller call for a refused command with `--request-id`. If the id is known, the files are opened once for each stored version.

**Tests.** `tests/test_repeated_write_commands.py`.
