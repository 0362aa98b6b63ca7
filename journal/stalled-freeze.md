# Writes in a freeze whose source is down

**Problem.** Two fault tests failed in CI; the one whose output was kept had a request without a response for 20 s. Seed 1 kills the leader in the cutover's freeze, and restarts the source.
A run on a loaded host failed in the same way. Its slow-statement log shows writes that waited 8 s under the old leader, and 12 s under the new one, all until the cutover's end.
The first guess, a stuck index build, was wrong. The new leader cannot end the freeze without the source, and MySQL's crash recovery is slow on such a host.
Meanwhile each write waited for up to `innodb_lock_wait_timeout`, again after each leader change. A real source needs minutes to recover, so an application's pool would hang for the whole attempt.

| Option | Result |
|---|---|
| Exclude the source's downtime from the test's timeout | Rejected. It loosens a fault test, and clients would still hang. |
| Bound every wait in a freeze to a few seconds | Rejected. A freeze that recopies a table makes progress, and its writes succeed today. |
| Reject the writes once the leader has failed to connect to the source for 2 s (chosen) | They get error 1290, as they did before the freeze. The attempt continues. |

**Cost.** A write no longer outlasts a source restart of between 2 s and the attempt's timeout. Error 1290 means that it was not applied, so a retry is safe.

**Siblings.** DDL and a rollback's freeze use the same wait. Proxied clients have their own bound. A source that accepts the connection and then stops responding still holds the writes until the attempt expires.

**Test.** `TestFrozenWriteIsRejectedWhileTheSourceIsDown`.
