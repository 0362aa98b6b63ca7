# A disconnected client kept its locks during SLEEP or GET_LOCK

**Found by** an independent model's test (`disconnected_call_keeps_locks_during_wait.py`). It was a regression of [running a procedure to its end](bug-interrupted-procedure-leaves-autocommit-off.md).

**Cause.** Nothing told a request that could no longer be cancelled that its client was gone. MySQL checks the connection in these two waits.

**Fix.** The watchdog ends the connection's `clientLifetime`, and a follower passes that on with `messageDisconnect`. As in MySQL, each `GET_LOCK` then times out after 1 s,
each `SLEEP` returns after 5 s, and the request continues. Cancelling it there would have ended a procedure halfway again.

**Siblings.** Waits for rows and tables end with their timeouts, as in MySQL.

**Test.** The script. **Cost.** One new message of the link, which a follower sends only once every member has entry format 11.
