# An upgrade kept keys that the new release computes differently

**Found by** an independent model's test. Both cases are regressions of `cf11753e`, and let a unique index accept a duplicate.

| Showed | Cause | Fix |
|---|---|---|
| After an upgrade from `a400a097`, an indexed virtual column kept its old values, such as `CAST(JSON_VALUE(... RETURNING DATE) AS DATETIME)` or `COALESCE` of a date in a `BIGINT`. | The changes were listed under functions version 3, which `a400a097` had already recorded. | They are version 4. It also covers unique keys with a rescaled quotient. |
| `UNIQUE ((a / b))` was created under `div_precision_increment = 12` during a rolling upgrade. When the last member led, it computed other keys, and `CHECK TABLE` failed. | The increment was a new field of the catalog, which a member of an earlier release dropped. | The field is gone. The increment is derived from the scale of the key's type. |

**Siblings.** It was the only new field of the catalog since `a400a097`.

**What failed.** The first fix checked the keys as soon as an upgraded member led, because `a400a097` has entry format 11 too. A second model's test let an old member lead afterwards, and its keys were never checked.
Now a member states its functions version in the handshake, and a check of version 3 waits for all of them (`TestKeyCheckWaitsForAMemberWithTheSameEntryFormat`).
That statement is not stored, so a member that is down delays the check until it returns or is removed. A cluster that mixes three releases is not covered.

**Tests.** `TestKeysOfFunctionsVersion3AreChecked` and `TestQuotientKeyDependsOnlyOnFieldsOfEarlierCatalogs`. The finder's scripts pass on real processes.
**Cost.** After an upgrade from `a400a097`, one scan of each table with such a key, after the last member is upgraded. Until then, writes wait if that key is unique.
