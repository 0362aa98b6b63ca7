# A change of leader restarted the timeout of a cutover

**Found by** an independent model's test, in which `cutover --timeout 60s` ran for over 100 s while leaders were killed.

**Cause.** The command repeats its request on each new leader, which gave the checks the whole timeout again.

**Fix.** A repeated request of a cutover or rollback carries the elapsed time. An attempt that has begun is joined as before.

**Test.** `TestRepeatedCutoverRequestKeepsItsTimeout` covers the leader's part.

**Cost.** A field that earlier releases ignore.
