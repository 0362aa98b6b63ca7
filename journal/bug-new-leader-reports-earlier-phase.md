# A new leader reported an earlier migration phase

Found by `TestExpiredCutoverLiftsSchemaFenceAfterSourceRestart`, which failed once: after a crash of all nodes, the status said `following` while the source was still fenced.

**Cause.** A node reported itself as the leader before it had applied its predecessor's entries, with the state of its last flush.

**Fix.** The status waits for those entries, for up to a second, so that a stuck leader can still be seen. During a longer replay, the phase is `unknown`, and `wait`, `cutover` and `rollback` keep waiting.

**Test.** `TestNewLeaderReportsNoEarlierPhase`, which failed without the fix, and `TestSlowNewLeaderReportsAnUnknownPhase`. **Cost.** That wait.
