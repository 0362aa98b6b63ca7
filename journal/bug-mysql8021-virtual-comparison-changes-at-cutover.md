# A virtual column had another value than on MySQL 8.0.21

**Found by** an independent model's test. `96ea947` has it too.

**Showed.** In a `latin1_general_cs` table, `MONTHNAME(day) = 'march'` was 0 on MySQL 8.0.21, and 1 on the cluster, 8.0.28 and 8.4. The cutover succeeded.

**Cause.** MySQL changed the collation of such a comparison. The comparison of rows skips virtual columns without an index.

**Refused narrowly.** The preflight's refusal for MySQL 5.7 now covers versions before 8.0.28, for tables with a case-sensitive collation of another character set than utf8mb4. `COLLATE` in the expression lifts it.
Versions 8.0.22 to 8.0.27 were not measured.

**Test.** `mysql8021_virtual_comparison_changes_at_cutover.py`, which also applies the remedy.

**Cost.** One `ALTER TABLE` on such a source.
