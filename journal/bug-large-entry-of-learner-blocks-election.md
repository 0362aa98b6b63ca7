# A large entry that only a learner had blocked the election (K86)

- **Found by:** An independent model's reading of [the earlier fix](bugs-consensus.md#learner-with-newest-log-blocks-election).
- **Symptom:** After a power loss during a promotion, the voters waited for `--trust-disk` if the learner alone had an entry above 48 MiB.
- **Cause:** They copy it in a JSON frame, whose limit of 64 MiB ignored base64.
- **Fix:** The limit is 96 MiB. It applies only to authenticated peers.
- **Test:** `TestJSONFrameHoldsTheLargestLogEntry`. The case was not run on a cluster.
- **The other half of K86 has no fix.** A voter that fails between its answer and the commit of a removal leaves the same cluster as one that fails just after the commit.
