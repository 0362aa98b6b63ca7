# CUBE or an interval unit as a name stopped the old source (K93)

**Found by** an independent model's check.

**Cause.** The cluster's parser accepts those names, and the old source's own check is skipped while it does not respond.

**Fix.** The leader probes `CUBE` like the other words. A unit such as `year_month` is both reserved and valid, so `parser.FindUnitAsName` counts the open intervals.
A parser mode would be exact, but would have to pass through the parsers of tables, views and programs. A call of the function `INTERVAL()` hides the next such name from the count.

**Tests.** `TestIntervalUnitsAreRefusedOnlyAsNames` and `reserved_word_stops_old_source.py`. **Cost.** Error 1235 for those names until `migrate finish`.
