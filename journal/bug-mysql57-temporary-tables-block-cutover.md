# Temporary tables can block a cutover from MySQL 5.7 (open)

Found by an independent model's test.

**Symptom.** While a session drops about 200 temporary tables a second, the cutover times out, with writes frozen for all of `--timeout`.

**Cause.** MySQL 5.7.20 logs each such DROP with a GTID despite `super_read_only`, so the drain starts over.

**Why it stays.** No fix was tried. The reproduction depends on timing, so it is no expected failure in CI.
