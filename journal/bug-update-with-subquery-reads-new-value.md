# UPDATE with a subquery read the new value

Found by an independent model's test (`update_with_subquery_reads_new_value.py`).

**Symptom.** `SET status = 'shipped', previous = status WHERE id IN (SELECT ...)` stored the new status, and MySQL the old one.

**Cause.** MySQL runs it as a join, and reads the old value unless its plan starts with the target.

**Fix.** Error 1235, as for the same statement with `JOIN`. Neither value is right for every plan.

**Siblings.** Of 16 forms, the seven that gave the old value in MySQL are refused. `ORDER BY`, `LIMIT`, `NOT IN`, `NOT EXISTS`, aggregates and lookups of a unique key give the new value, and still work.

**Test.** The script, now in test/repro/regression. Also the example in docs/compatibility.md.

**Cost.** No format changes. Speed was not measured.
