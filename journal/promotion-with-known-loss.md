# A promotion dropped known transactions silently

**Problem.** With a displayed lag of 100 transactions, `promote --external-fence` succeeded with none of them, and printed no warning. It also accepted a copy that was never compared.

**Options.**

- Always require `--accept-data-loss`. Every runbook would then have the flag, and it would protect nobody. The fence flags already accept writes that the source never reported.
- Use the leader's last sample alone. A leader change forgets it, and it can be 100 ms older than the stream.
- Chosen: require the flag if a loss is known, or if this leader could not have known of one.

Known transactions are those of every sample of `gtid_executed`, and each one that the stream has begun to receive. The leader records the unapplied ones every second and when it loses the source.
That record can lack the last second, so it only improves the message: a leader that has never reached the source needs the flag in any case.

**Cost.** At most one small log entry a second, and one insertion into a GTID set for each streamed transaction. A promotion during which the leader changes needs the flag although nothing may be lost.
A promotion in the first seconds after a load needs `--accept-differences`.

**Siblings.** A restored backup and an aborted migration do not follow the source either, and need the flag.

**Tests.** `TestPromotionRequiresConsentToKnownLoss`, `TestPromotionRequiresConsentIfTheLeaderHasNotSeenTheSource`, `TestPartlyReceivedTransactionIsKnown`.
