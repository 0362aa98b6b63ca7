# A skip scan missed equal strings

Found by an independent model's test (`skip_scan_of_prefix_misses_equal_strings.py`).

**Symptom.** `'Hauptstrasse 5'` did not find `'Hauptstraße 5'`.

**Cause.** Equal strings can have different prefixes.

**Fix.** An index with a prefix part is not skip-scanned.

**Test.** guarded_conditions.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Such a query scans the table, as in MySQL.
