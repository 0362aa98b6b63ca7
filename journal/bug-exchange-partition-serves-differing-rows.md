# A differing table became readable too early

**Found by** an independent model's test. After a streamed `EXCHANGE PARTITION`, applications read the rows of a table that a comparison had found different.

**Cause.** The mark belongs to a table's ID. **Fix.** The commit of the exchange marks both tables if either has a mark or ambiguous rows.

**Sibling,** found by reading: a comparison, or `verify`, removed a mark that was set after its snapshot. Each mark now has a random value, and a comparison removes only the one that it saw at its start.

**Test.** `exchange_partition_serves_differing_rows.py`; none shows the sibling. **Cost.** The equal table is unreadable until its comparison.
