# `--version N` made a command exit with 0 without running

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** `rollback items --version 1` and `deny items 7 --version 2` printed the release and changed
nothing. `-k 010` was read as 8.

**Cause.** Options that a command lacks fall through to the program's own, and CLI11 reads a leading zero as
octal.

**Fix.** `--version` after such a command is a usage error, and integers are decimal.

**Tests.** `tests/test_command_arguments.py`.
