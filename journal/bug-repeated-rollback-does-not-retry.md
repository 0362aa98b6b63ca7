# A repeated rollback did not retry a rejected statement

- **Found by:** a model's test of the known limit for statements on a database.
- **How it showed:** a foreign file made the old source reject `DROP DATABASE`. After its removal, each further rollback failed with the old error.
- **Cause:** a rejected transaction got one more try in a term, and the first rollback had used it.
- **Fix:** each rollback or resend gives it another try.
- **Siblings:** it covers every rejection that no rebuild passes.
- **Test:** `test/repro/regression/repeated_rollback_retries_rejected_statement.py`.
- **Cost:** one restart of the applier for each such command. The operator must still remove the cause.
