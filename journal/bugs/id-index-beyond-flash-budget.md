# The id index took a full fleet 43% beyond the flash budget

**Found by** the developer of the drive layout, while adding up the bytes of `tower` 10M on 20 nodes.

**Symptom.** The drives held about 1,650 bytes for each vector instead of 1,150.

**Cause.** The [id index](../id-index.md) stays in the store if it alone would exceed the budget, but goes to the drives of a version that
exceeds the budget anyway. Shards that are sized to fill the budget hold whole groups, and so end a fraction of a percent above or below it.
That rounding decided the location.

**Fix.** A version counts as beyond the budget only from 5% above it. Such fleets now always read rows by id from the store, as documented.

**Superseded.** The location now [depends only on the drive space](id-lookups-need-store.md).
