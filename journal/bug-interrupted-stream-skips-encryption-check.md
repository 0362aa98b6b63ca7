# A restart of the stream skips the check for encryption

Open. Found by the regression script `encrypted_table_still_stored_without_consent.py`, which failed once in the suite, and then in 7 of 24 simultaneous runs.

**Cause.** Inferred from the logs and the code: the check follows the statement's commit. The recopy of the script's first table cancels the stream between the two, and the next stream does not repeat the check. A leader change would do the same.

**Test.** That script's code, unchanged, is now `test/repro/open/answers/interrupted_stream_skips_encryption_check.py`. The regression script checks its two cases in separate migrations, which is weaker.

**Not tried.** Asking the source before the commit, and invalidating in the same entry. Checking all tables at each connection would block those of a migration that 443ddc7 started with `--store-unencrypted`, since that release did not record the flag.
