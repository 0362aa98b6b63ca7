# A disconnected client kept its locks during SLEEP or GET_LOCK

**Found by** an independent model's test (`disconnected_call_keeps_locks_during_wait.py`). It was a regression of [running a procedure to its end](bug-interrupted-procedure-leaves-autocommit-off.md).

**Cause.** Nothing told a request that could no longer be cancelled that its client was gone. MySQL checks the connection in these two waits.

**Fix.** The watchdog ends the connection's `clientLifetime`, and a follower passes that on with `messageDisconnect`. As in MySQL, each `GET_LOCK` then fails with error 1317 after 1 s,
and each `SLEEP` returns after 5 s, after which the request continues. Cancelling it there would have ended a procedure halfway again.

**Siblings.** Waits for rows and tables end with their timeouts, as in MySQL.

**Test.** The script. **Cost.** One new message of the link, which a follower sends only once every member has entry format 11.

**A regression of this fix.** An independent model's test found that `GET_LOCK(name, -1)` first returned 0 there, so the procedure ran its critical section without the lock.
MySQL fails the wait with error 1317, which a handler can catch. `disconnected_call_continues_without_named_lock.py` checks both forms, and passes on MySQL 8.4.
