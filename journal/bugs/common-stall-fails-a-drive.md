# A stall of all drives during loading took a healthy one out of service

**Found by** an independent tester of nodes and drives (a model), as a lead.

**Symptom.** While the file system under all drives was frozen during a publication, the node took a drive out
of service for 30 minutes.

**Cause.** A stall counts as common if over a third of the drives have an overdue transfer. Loading waits for
one drive at a time, so only one had any.

**Fix.** While a drive in service has an overdue transfer, the node reads and rewrites one page of every drive.
A drive with a pending probe counts as stalled.

**Test.** `test_stall_of_all_drives_during_loading_fails_none`.
