# Operations without a test under faults

Found by an independent model's review.

| Gap | Test |
|---|---|
| The race that e642da7 fixed | `TestCommittedTransactionIsNoSourceWriteBeforeItsApply` |
| Concurrent reservations of disk space | `TestConcurrentLargeTransactionsDoNotShareSpareSpace` |
| Backups | `TestBackupsUnderFaults` restores each full and incremental backup that succeeded, and compares it with the clients' record. |
| Membership changes | The [extended runs](bug-t5-fault-suite-was-loosened.md) remove and add a member while another crashes. |
| Three and seven nodes | Their seeds take three, five and seven in turn. |
| `migrate promote` | `TestPromotionUnderFaultsLosesNoWrite` |
| Recopy | Their MySQL source writes a table in statement format just before the faults of the stream. |

The first two fail without the code that they check. None found a new bug.
