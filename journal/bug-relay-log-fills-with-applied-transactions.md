# The relay log filled with applied transactions

**Found by** an independent model's test.

**Showed.** At 200 transactions a second, over links of 25 ms, the stream stalled twice. After the loss of the source and a leader crash, `promote` lacked about 280 transactions of a backlog of 12 MB.

**Cause.** The writer looped until nothing was left to replicate, and more arrived during each commit. It never removed applied transactions meanwhile, so those used up its 32 MiB.

**Fix.** The loop removes applied transactions before each segment, and ends with the first segment that is not full.

**Test.** `TestRelayWriterReturnsWhileTransactionsArrive`. The finder's script depends on timing and is not kept; it fails on `585ffff7` and passes now.

**A sibling.** A new leader that had written a segment deleted all records once that one was applied, including its predecessor's later ones. It now deletes them only if none continues the applied set.
`TestRelayWriterKeepsUnappliedSegmentsOfItsPredecessor` shows it.
