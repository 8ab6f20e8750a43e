# `verify` called a log without its end intact

**Found by** an independent test of the operator's tools.

**Symptom.** After the newest segment was deleted, `verify` succeeded, and `export-ids` wrote 330 of 340 ids.

**Cause.** Both took the head from the store's listing.

**Fix.** They read the log up to the revision that the controller reports, if that is higher.

**Test.** `test_verify_and_export_ids_report_a_lost_end`.
