# Removing the leader failed young transactions

Found by an independent model's test.

A removed node drained its clients after its links had closed. The node that serves `member remove` now first asks the member, leader or not, to hold new
transactions and finish the short ones. A member that is down delays that by 0.5 s, and a refused removal holds the member's new transactions for 2 s.

**Test.** `test/repro/regression/removed_leader_fails_young_transactions.py`, which fails on 443ddc7.
