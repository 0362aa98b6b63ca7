# An upgrade kept keys that the new release computes differently

**Found by** an independent model's test. Both cases are regressions of `cf11753e`, and let a unique index accept a duplicate.

| Showed | Cause | Fix |
|---|---|---|
| After an upgrade from `a400a097`, an indexed virtual column kept its old values, such as `CAST(JSON_VALUE(... RETURNING DATE) AS DATETIME)` or `COALESCE` of a date in a `BIGINT`. | The changes were listed under functions version 3, which `a400a097` had already recorded. | They are version 4. It also covers unique keys with a rescaled quotient. |
| `UNIQUE ((a / b))` was created under `div_precision_increment = 12` during a rolling upgrade. When the last member led, it computed other keys, and `CHECK TABLE` failed. | The increment was a new field of the catalog, which a member of an earlier release dropped. | The field is gone. The increment is derived from the scale of the key's type. |

**Siblings.** It was the only new field of the catalog since `a400a097`.

**Limit.** `a400a097` has entry format 11 too, so a new leader cannot tell that such a member remains, and checks the keys at once. If that member leads afterwards, it writes its own values for these expressions, and they are not checked again.
Upgrade the leader last. This follows from the code; it was not run, and no fix was attempted. An upgrade from `96ea947` or `637b8e9` waits for every member.

**Tests.** `TestKeysOfFunctionsVersion3AreChecked` and `TestQuotientKeyDependsOnlyOnFieldsOfEarlierCatalogs`. The finder's scripts pass on real processes.
**Cost.** After an upgrade from `a400a097`, one scan of each table with such a key, during which writes wait if it is unique.
