# A joined UPDATE kept its keys in memory

Found by an independent model's test.

**Symptom.** 800,000 long keys took more than twice the memory budget.

**Cause.** The set of written rows had no reservation.

**Fix.** The spilling `Distinct` operator removes repeated rows. The set remains, with a reservation, for two aliases of one table and for rows that a trigger moves.

**Siblings.** `DELETE`, and several targets.

**Test.** `TestJoinedWritesSpillOrChargeTheirKeys`.

**Cost.** A very large update through two aliases of one table gets error 3170.
