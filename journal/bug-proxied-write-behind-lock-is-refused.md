# A proxied write behind a direct client's long read failed at a cutover (K100)

**Found by** a tester of the proxy (`proxied_write_behind_lock_is_refused.py`).

**Showed.** The write waited for a row lock of a direct client's transaction, which was running a long read. The fence interrupted it with error 1317.

**Cause.** The drain ended only idle blockers.

**Fix.** It also ends a blocker whose open transaction has been reading for the drain timeout. That transaction could commit no write after the fence either.

**Still open.** A blocker that is writing may yet commit, so it is spared (`proxied_write_behind_long_write_is_refused.py`). So is any running blocker at a rollback.

**Test.** The script. **Cost.** That client loses its connection, even if the cutover then aborts.
