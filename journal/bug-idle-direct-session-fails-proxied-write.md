# An idle direct session made a proxied write fail at a cutover (part of K100)

**Found by** an independent model's test.

**Cause.** The write waited for that session's row lock, and the fence interrupted it.

**Fix.** A cutover from MySQL 8 ends an idle direct session whose row lock blocks a proxied statement that is older than the drain timeout. That session could commit no write after the fence.
The holder's own idle time was the first condition, but MySQL reports it in whole seconds.

**Still open.** A holder that is running a statement (`proxied_write_behind_lock_is_refused.py`). It may be about to commit, so ending it would only move the error to another client.

**Test.** `switch_ends_blocker_of_proxied_write.py`. **Cost.** A blocker ends even if the attempt is then aborted.
