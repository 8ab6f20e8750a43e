# `--id-column` was ignored for an id list without a header

**Found by** a review of the id lists (a model).

**How it showed.** `deny --id-column item_id` exited with 0 for a file that had no such column, and denied a numeric header too.

**Cause.** `ReadTextIds` looked for the column only after it had recognized a header.

**Fix.** The file is refused. `--id-column 0`, which is pandas' name for a first column without a header, is still accepted.

**Cost.** A script that passes the option for plain lists must omit it.

**Test.** `IdListTest.RefusesAnIdColumnThatAFileWithoutAHeaderLacks`.
