# Malformed text did not sort and group as its valid prefix (K40)

**Found by** an independent model's test (`malformed_text_sorts_and_groups_unlike_mysql.py`).

**Cause.** Sorting and grouping used the keys of comparisons, which include malformed bytes in the `general` and `bin` collations. MySQL's sort keys and temporary tables end at the first one.

**Fix.** `TrimMalformedSuffix` cuts the value before a sort, group, window or `DISTINCT` builds its key. Hash joins and index keys are unchanged.

**What failed.** Cutting it in `GROUP_CONCAT` too gave another order than MySQL, which compares the values there.

**ascii.** `CONVERT(bytes USING ascii)` keeps the bytes above 127. `DISTINCT` and a derived table that is not merged now end it at the first one (`malformed_ascii_text.txt`).
`GROUP BY`, `COUNT(DISTINCT ...)` and `UNION` of it still differ: their keys are those of a sort, where MySQL reads all bytes.

**Remaining.** Otherwise, `DISTINCT` and `UNION` return the whole text of a group's first row, and MySQL its prefix. `utf8mb4_0900_bin` groups by all bytes. MySQL groups by all bytes under `SQL_BIG_RESULT`.

**Tests.** The script, and `malformed_text_keys.txt`. **Cost.** A validation of each computed string in a key.
