# `rollback --timeout 15s` took 30 s (not a bug)

Noted by an independent model's fault run, and settled by reading.

The wait for the source, the comparisons and the freeze each have `--timeout`, as in 443ddc7. Writes stop only during the last. docs/migration.md now says so.
