# A DELETE that joins a view of several tables was quadratic

Found while fixing other bugs. No release had this regression.

**Symptom.** With 3,000 rows and no index, it took 10 to 22 s, and 0.06 s in 443ddc7.

**Cause.** A view with a cascading child [runs for each row](bug-joined-delete-misses-earlier-deletions.md), and only that child had a hash table of its keys.

**Fix.** `markNestedJoin` gives one to each table of the view, and the planner's estimate knows of it. The statements take 0.1 s.

**Siblings.** Parenthesized and outer joins. A join on an expression of several of the view's tables stays quadratic, as in MySQL.

**Test.** `TestInterleavedDeleteHashesUnindexedTableOfView`.

**Cost.** Each matching row is read twice.
