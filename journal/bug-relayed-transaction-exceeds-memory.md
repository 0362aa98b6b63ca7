# A relayed transaction exceeded the memory budget

**Found by** an independent model's test.

**Showed.** A new leader with `--memory=512MiB` used 2,113 MiB to apply a relayed transaction of 4 million narrow rows.

**Cause.** The relay log joins the parts of a transaction up to 32 MiB, and the rows of a part are decoded at once.

**Fix.** The reader of the relay log splits it into parts of 4 MiB again. The peak was then 596 MiB, and 562 to 718 MiB when the same transaction came from the source.

**Test.** `TestRelayStreamSplitsAJoinedTransaction`. The finder's script is too close to its threshold for CI.
