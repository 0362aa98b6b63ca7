# Queued appends of a former leader delayed the election

Found by a benchmark with slow links.

**Symptom.** After the leader had stepped down, its followers elected nobody for 2.4 s.

**Cause.** Each append that the link had queued restarted their election timeout.

**Fix.** A follower ignores the appends and heartbeats of a term whose leader has stepped down.

**Test.** `TestFollowerIgnoresReplicationAfterAStepDown`.

**Cost.** None.
