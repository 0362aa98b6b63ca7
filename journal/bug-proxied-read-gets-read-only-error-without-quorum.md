# A proxied read got error 1290 without a quorum (K108)

- **Found by:** The cost recorded in [no-quorum.md](no-quorum.md).
- **Symptom:** After a cutover, a proxied application got error 1290 for a read or `BEGIN` on a node without a quorum. Some applications exit on that.
- **Cause:** All proxied sessions were exempt from the closed connection, although only the proxy's own commands need the error, to repeat a move.
- **Fix:** Only those commands are exempt.
- **Kept:** `root` and accounts with `SUPER` or `CONNECTION_ADMIN` still get the error, because an operator needs the cause. So does a statement that waits for a cutover.
- **Test:** `proxied_read_gets_read_only_error_without_quorum.py`. **Cost:** None.
