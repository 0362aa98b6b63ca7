# Plain cascades had a child copied again without end

Found by a tester of [the fix for the order of cascades](bug-cascade-order-of-secondary-keys.md), which caused it.

**Cause.** The query for the index order did not encode the table's name as InnoDB does, so the order in a database such as `order-db` was never known. A conflict between ON UPDATE actions also counted for deletes.

**Fix.** The query matches the encoded name, and deletes and updates have separate conflicts.

**Test.** `TestCascadesThroughTwoSecondaryKeys`. **Cost.** None.
