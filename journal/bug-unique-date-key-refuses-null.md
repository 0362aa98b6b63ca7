# A unique index on `YEAR(column)` refused NULL

**Found by** an independent model's test.

**Showed.** With `UNIQUE (user_id, (YEAR(paid_at)))`, each insert without a date got error 1235 after the cutover.

**Cause.** The conversion of NULL to a date reads the clock, as that of a `TIME` does. The key then counts as unknown, which a unique index refuses.

**Fix.** A row is accepted if a computed part is NULL for a NULL column, without a warning and in both modes. It cannot be a duplicate.

**Not changed.** Its entry is still an unknown one, which every search of the index reads. Another key would need a new functions version and a rebuild of existing indexes.

**Still open.** `UNIQUE ((COALESCE(YEAR(d), 0)))` refuses a NULL date, because that part is not NULL (`open/progress/unique_key_with_coalesced_null_date_is_refused.py`).

**Test.** `unique_key_of_null_date.txt`. **Cost.** Two more evaluations for such a row.
