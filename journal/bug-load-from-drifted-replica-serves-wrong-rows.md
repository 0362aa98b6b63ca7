# Rows from a replica or a dump are trusted

This also covers `verify_passes_against_drifted_replica` and `dump_without_generated_key_loads_other_definition`.

**Found by** independent models' tests.

**Symptom.** After `migrate wait`, clients read a row in which the `--load-from` replica had drifted. `verify` read the same replica and passed.
A dump with `--skip-generated-invisible-primary-key` gave a table without its key.

**Cause.** Tables were readable before their first comparison, and the definition in a dump was never checked against the source's.

**Fix.**

- Such a load marks each InnoDB table as uncompared. Only root can read it until a comparison finds it equal, and `migrate wait` waits for that. A member of an earlier release takes the mark for a difference, with the same effect.
- `verify` always reads the source. `--from-source` is still accepted.
- A dumped table is copied from the source if that has other columns, or a hidden default.

**Tables outside InnoDB (K25).** They stayed readable at first, because only the freeze compared them. They are now marked too, and compared once from a locked copy, as in `migrate verify`.
That result only sets the mark: if the source refuses the lock, a concurrent write looks like a difference. The source's writers wait up to 0.9 s once. The test is `drifted_myisam_table_is_readable.py`.

**Cost.** Reads start one scan of the source later, and a verification can no longer be moved to a replica. **Tests.** The three scripts.
