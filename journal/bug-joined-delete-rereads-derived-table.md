# A joined DELETE computed a derived table again after each cascade

Found by an independent model's test. No release had this regression.

**Symptom.** "Delete the oldest order of each lane" removed all 6 orders instead of 3.

**Cause.** `interleaveDeletion` repeated the whole join for each target row, including derived tables that MySQL materializes once.

**Fix.** It applies only to joins of base tables without subqueries or volatile calls (`isRepeatableJoin`). Other joins are read before the first deletion, as in 443ddc7.

**Siblings.** 24 joins were compared with MySQL 8.4 and 443ddc7. None is worse than in that release; 7 with a merged derived table [still differ](bug-joined-delete-misses-earlier-deletions.md).

**Test.** joined_cascades.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Those 7, and stored functions that read the earlier deletions, are open again.
