# A verification that overlapped a rollback never returned

- **Found by:** an independent model's test.
- **How it showed:** `migrate verify` waited for minutes after the rollback had succeeded.
- **Cause:** it asked the reverse stream for a view. That stream had ended, and each timeout counted as transient.
- **Fix:** `OpenViewAt` fails with a final error once the record has no reverse stream. That also covers `finish` and `promote`.
- **Siblings:** the forward `openViewAt` already fails with `errStreamNotRunning`.
- **Test:** `test/repro/regression/verify_during_rollback_stalls.py`.
- **Cost:** none. The operator repeats the command.
