# A top-level `external-fence` skipped the fence

**Found by** an independent model's test.

**Symptom.** A key meant for `promote` applied to `cutover`, and both sides accepted writes.

**Cause.** Only `promote` required its confirmations in its own table.

**Fix.** `cutover` does so for `external-fence` and `source-restarts-read-only`.

**Test.** `test/repro/regression/top_level_external_fence_skips_fence.py`.

**Cost.** Such keys must move to `[migrate.cutover]`.
