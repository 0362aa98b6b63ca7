# A unique functional index ignored the collation of its creation

**Found by** an independent model's test. An index on `CAST(... AS CHAR(50))` that was created under `utf8mb4_unicode_ci` accepted `'a '` beside `'a'`, which stopped the reverse stream.

**Cause.** MySQL's hidden column takes its collation from the statement as written, and keeps it. `SHOW CREATE TABLE` omits it, and the cluster derived it from the printed text in each `ALTER TABLE`.

**Fix.** `ddl/key_type.go` binds the written expression, and keeps the collation in the key's type, so the stored format is unchanged. Siblings: `MODIFY` of an input keeps it, also for `LOWER`, and `CONVERT TO` replaces it.
The load reads it from `SHOW EXTENDED FULL COLUMNS`, a standby from `information_schema.TRANSLOAD_KEY_TYPES`, and a replay of a generated definition from its comment. A dumped table with another collation is loaded from the source.
While the cluster follows, a different collation is a difference of definitions. That covers tables that `96ea947` has loaded. The table of a streamed `CREATE TABLE ... SELECT`, whose binlog lacks it, is copied again.

**Tests.** The transcript `functional_key_types.txt`, `unique_functional_index_ignores_creating_collation.py` and `copy_loses_collation_of_functional_key.py`.

**Cost.** No query uses such an index unless its key has the default collation or an explicit `COLLATE`. Until `finish`, `CREATE TABLE ... SELECT` with one is refused, since the old source would get the printed text.

**The scale** of a `DECIMAL` key is kept in the same way, as from the `div_precision_increment` of its creation. The quotient is computed with the increment that gives that scale, derived from the key's type. A key of `a400a097` has nine digits, and the upgrade rebuilds it.
A source's binlog omits a session's own increment; the comparison then reports the definition. An upgrade checks such keys, because `96ea947` rounds them to the expression's scale.
Test: `functional_key_ignores_division_scale.py`.
