# An OR with an unsigned subtraction locked all rows

Found by an independent model's test.

**Symptom.** A joined `UPDATE` of two keys scanned and locked its table.

**Cause.** An earlier fix tests such a condition after the join, and no range was derived from it.

**Fix.** Its comparisons that cannot fail give an implied condition.

**Siblings.** JSON functions of a text column take the same path.

**Test.** The script, now in test/repro/regression.

**Cost.** No format changes. Speed was not measured.
