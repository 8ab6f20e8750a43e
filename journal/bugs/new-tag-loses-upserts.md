# A new model tag was published without the rows upserted since its export

**Found by** an independent test (a model).

**Symptom.** Upserts for the tag were refused until it was served. It then lacked 100 of 100 new rows, and had former
vectors for 100 of 100 replaced ones.

**Cause.** Nodes validated a write only against a served version, and nothing counted the upserts that did not reach a
version.

**Fix.** A tag accepts upserts from the start of its first build, and the publication counts the rows that it lacks; see
[the design](../upserts-across-models.md).

**Cost.** The first publication of a tag reads the log since the export, and a refusal takes 3 s. A build without
`--as-of-revision` counts every earlier upsert.

**Tests.** `test_model_changes.py`.
