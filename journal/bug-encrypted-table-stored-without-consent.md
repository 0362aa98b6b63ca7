# An encrypted table was stored without consent

Found by an independent model's test.

The only check ran at the start, and was case-sensitive. The migration's record now keeps `--store-unencrypted`. Without it, the stream invalidates a table that DDL or the source's dictionary shows as encrypted before it stores a row, and the copy blocks it.

**Test.** `test/repro/regression/encrypted_table_stored_without_consent.py`.
