# A proxied write behind a direct client's long read failed at a cutover (K100)

**Found by** a tester of the proxy (`proxied_write_behind_lock_is_refused.py`).

**Showed.** The write waited for a row lock of a direct client's transaction, which was running a long read. The fence interrupted it with error 1317.

**Cause.** The drain ended only idle blockers.

**Fix.** It also ends a blocker whose open transaction has been reading for the drain timeout. That transaction could commit no write after the fence either.

**Behind a write** (`proxied_write_behind_long_write_is_refused.py`). The fence must wait for a running write with autocommit in any case, and lets it commit. So it no longer interrupts a proxied statement that waits only for such writes.

**Still open.** A long write within a direct client's transaction is spared, and the proxied statement behind it is interrupted. Any running blocker is spared at a rollback.

**Test.** The script. **Cost.** That client loses its connection, even if the cutover then aborts.
