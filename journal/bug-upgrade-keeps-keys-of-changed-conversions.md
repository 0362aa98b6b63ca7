# An upgrade kept the keys of some changed expressions

**Found by** an independent model's test of the fixes. It was a regression of the fixes of values.

**Showed.** After an upgrade from `96ea947`, an indexed search missed rows, and a unique index accepted a duplicate.

| Expression | Cause | Fix |
|---|---|---|
| A `SET` of 64 members as a number; a backslash in `sjis` | `functionChanges` lacked them | Any expression or virtual column of such a type is stale. |
| U+FFFF in a comparison under a UCA 4.0 collation | Only keys that have that collation themselves were checked | `findKeysToCheck` adds them. They stay in use until the check, because blocking the writes of each such unique index would cost more than that one character. |
| `REGEXP_LIKE(HEX(x), 'a')`, `GREATEST(HEX(x), 'b')` | `DependsOnTableCollation` counted only the uses of the table's own collation, and regular expressions recorded none | It compares all collations that the two bindings use. New functional indexes on these had also been computed in the default collation. |

Checking every index on an expression was not adopted: a rebuild may overwrite a value that depends on its writer's settings.

**Test.** `upgrade_rebuilds_keys_of_changed_conversions.py`. **Cost.** An upgrade scans these tables.
