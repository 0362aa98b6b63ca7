# Encrypted tables were still stored without consent

Found by a tester, on real processes.

**Cause.** The stream ignored `ALTER TABLESPACE ... ENCRYPTION='Y'`. It also took a new table for unencrypted if the source had renamed it before the stream asked.

**Fix.** `stream/encryption.go` asks the source after such an ALTER TABLESPACE and after each rename, and has the encrypted tables blocked.

Its first version made the leader panic after a statement whose classification the stream had discarded; commit 8203e55 corrected that.

**Test.** `test/repro/regression/encrypted_table_still_stored_without_consent.py`.

**Cost.** One query for each rename.

A rename of encrypted tables during a load was suspected to lose rows. A test with swapped names, a cascade and inherited encryption, with and without `--store-unencrypted`, showed no difference.
