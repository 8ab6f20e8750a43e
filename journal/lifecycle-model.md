# A model test of the whole lifecycle

## Problem

Most bugs of 0.5.0 lay where writes meet an older feature: model tags, schema changes, rollbacks, restores. Each feature had
tests of its own, and the fault histories use one tag and one schema. Nothing combined them.

## Design

The reference model keeps the log, and for each version its rows at its base revision. It was written from the manual, by a
model that had written none of the fixes. [tests/README.md](../tests/README.md#the-model-test) describes the steps.

| Question | Choice | Why |
| --- | --- | --- |
| Real processes or a simulator | Real processes | A build of 400 rows takes under a second, and a compaction half of one |
| Exact answers from an approximate index | k above the row count, and raw lists for distances | Needs no test-only mode. With a small k only the count, eligibility, attributes and distances are checked |
| One set of rows, or one for each version | One for each version | A repair loses a write only in the versions that have not merged it |
| When compactions run | A write of 600 ids starts them, and the check waits | A seed takes the same course each time. One step runs a command beside them |
| Trimming | A restart of the controller with a retention of 1 s | With a short retention throughout, timing would decide which builds are refused |

The first model was wrong where the manual is silent, and now follows the system or avoids the case:

- An upsert from before the build that adds an attribute keeps the export's value of it.
- An upsert of another space in the same tag replaces the attributes, but not the vector.
- A version from the same export does not displace the standby, and neither a canary nor a rolled-back version is awaited in
  a compaction.
- Avoided: a build without `--as-of-revision` that retypes an attribute, an upsert for an unserved tag with versions in two
  spaces, and a build whose rows the log has all deleted, which is refused.

## Bugs of 0.5.0 that it finds

With `FLASHVEC_BINARY` of 0.5.0 and `FLASHVEC_MODEL_SKIPPED_STEPS=repair_log,restore_backup,drop_index`, whose commands that
release lacks, 20 of 24 seeds failed:

| Bug | Seed (step) |
| --- | --- |
| A new tag is published without the rows that were upserted since its export | 0 (1), 24 (7) |
| A tag refuses upserts during its first build | 10 (2), 14 (17), 29 (1), 31 (8) |
| `--allow-space-change` publishes a version with the upserts of the other model | 5 (3) |
| `has_signed_ids` makes an unsigned index return negative ids | 4 (1), 7 (6), 28 (5), 35 (2), 36 (12) |
| The repetition of a committed write is refused after a schema change | 12 (14), 27 (9) |
| A build fails while an attribute is null in every row | 25 (1) |
| A written float fails a build that declares the attribute an integer | 1 (16), 15 (11) |
| Writes cannot set an attribute while the build that adds it runs | 6 (2), 34 (1) |
| A version derived from the served one is not published during a pause | 22 (18) |
| A row's distance is not its smallest to several vectors | 14 (20), if `add_tag`, `change_space`, `change_schema`, `interrupt_compaction` and `upsert_with_signed_flag` are skipped instead of `drop_index` |

The abort of workers by a fractional upsert into 8-bit lists is rare: about 60 runs missed it, and seed 345 (step 6) shows it with
`add_tag`, `change_space` and `change_schema` also skipped. No run showed the crash of an emptied index.

## What it found in the fixes

About 75 seeds ran on successive commits while the fixes landed.

| Finding | State |
| --- | --- |
| A build that retypes an attribute kept the export's older value for a write that the new type cannot hold | Fixed |
| With up to 40 rows, `--allow-space-change` still mixed two models | Fixed |
| After `repair-log`, a lost write that was sent again with its request id was acknowledged without effect | Fixed |
| `adopt-store` could not publish the backup's version if the log had been trimmed since | Fixed |
| The revision jump of a repair counted as 10,000 expired calls, and started compactions | Fixed |
| Builds and compactions with raw lists failed the calibration of filters at k = 1, also in 0.5.0 (seeds 31, 37, 48) | Fixed |
| A repeated `upsert` or `update` command is refused after its attribute is removed (seeds 27, 34, 66) | Open |
