# A rollback accepted a definition that "may differ" (K43)

- **Found by:** a review of the known limits.
- **How it showed:** after a cutover, a function got another non-ASCII literal on the old source, and a view another collation. `verify` failed, but the rollback succeeded, and both then gave other results than on the cluster.
- **Cause:** the record of a verification had only the conclusive differences.
- **Fix:** while the source follows the cluster, it also has each inconclusive object whose text, schedule or connection collation was read on both sides and does not match. A part that cannot be read, or that the fence or a rebuild may change on the source, still blocks nothing.
- **A regression, fixed:** an independent model's test found that an equal function with `RETURNS TEXT(100)` then blocked the rollback. An inconclusive result type or `sql_mode` now blocks nothing.
- **Rejected:** rebuilding such objects in the rollback. It would drop the source's definition unasked, and make every table pending.
- **Siblings:** a rollback compares no view or stored program by itself, so an unlogged change of one still needs `verify`.
- **Test:** `test/repro/regression/rollback_accepts_other_literal_in_function.py`.
- **Cost:** if MySQL's rewriting alone causes a mismatch, the object must be changed or dropped before the rollback. None of about 20 further unusual definitions, made on the cluster, did.
