# `adopt-store` discarded the denials of an index that was created again

**Found by** a review of the code (a model).

**Symptom.** After a backup, `drop`, `build`, `deny`, a restore and `adopt-store`, the denied ids were served.

**Cause.** The backup's record replaced the current one, as if a dropped index could have no denylist.

**Fix.** The backup's ids are first denied in the current index, whose denylist then stays.

**Cost.** None.

**Tests.** `test_adoption_keeps_the_denials_of_an_index_that_was_created_again`.
