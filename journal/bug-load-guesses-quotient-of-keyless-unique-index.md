# The load guesses the quotient in a keyless table's unique index

**Found by** `TestClusterHasTheIndexedValuesOfEachWriter`, which failed in about 1 of 16 runs. An independent model's test traced it.

**Symptom.** After the load, an indexed virtual column `input / 7` had 4 digits instead of the writer's 12. `verify` reported the index.

**Cause.** MySQL 8.4 keeps the `div_precision_increment` of the session that opened a cached table object, and has 16 caches, chosen by connection ID.
The scan got the writer's object and sent the right value. The lookup got another one, computed the row again, and found nothing. The right value then counted as excluded.

**Fix.** A failed lookup that computes the row no longer excludes a value that depends on the scale. The search by value tries it in its turn (`scan/virtual_index.go`).
That costs one more index lookup for such a row.

| Rejected option | Reason |
|---|---|
| Search by value for the source's value of every row | With `DATE(at)` written in another zone, that value is usually the entry of the next day's row |
| The same for the date modes | Each row whose entry is NULL would get the zero date of any other row |

**Tests.** `load_guesses_quotient_of_keyless_unique_index.py`, and `testLookupsMayGetAnotherCachedTableThanTheScan`, which keeps the scan's table object busy.
