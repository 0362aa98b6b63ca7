# LIKE with over 32 wildcards matched nothing

**Found by** an independent model's test (`like_with_33_wildcards_matches_nothing.py`).

**Showed.** `DELETE ... NOT LIKE` with a fuzzy pattern removed the rows that match.

**Cause.** The matcher of Vitess reports no match at a recursion depth of 32.

**Fix.** A pattern with 16 or more `%` is split at them, and the library matches one segment at a time.

**Tests.** The script, and `like_with_many_wildcards.txt` with eight collations, binary strings and escapes.

**Cost.** None for shorter patterns. An index on `LIKE` with a computed pattern is checked after the upgrade.
