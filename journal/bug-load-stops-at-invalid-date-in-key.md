# An invalid date in a key stopped the load

Found by an independent model's test.

The source refused it as the bound of a range. The readers now have ALLOW_INVALID_DATES.

**Test.** `test/repro/regression/load_stops_at_invalid_date_in_key.py`.

**A side effect,** found by an independent model's test: MySQL keeps that mode for `STR_TO_DATE` in each table that a reader opens, so the source's application then got `2020-02-30` instead of NULL. Definitions, and tables with any generated column (`load_changes_virtual_date_column.py` showed the same for `CAST`) and no stored date in their key, are now read without that mode, the tables only if the global mode lacks it too (`TestLoadLeavesNoInvalidDateModeInTheSourcesTableCache` in test/migration). As with `mysqldump`, that mode still allows zero dates there.

**A regression of that,** found by an independent model's test: if only the application's sessions had the mode, an indexed `DATE(input)` of a stored invalid date loaded as zero. Only such a session can have stored that input, so the table is read with the mode again unless it also converts text to a date (`source/sql_mode.go`, `TestLoadKeepsVirtualDateOfAStoredInvalidDate`).

**Superseded.** No choice of a mode was right for every table. The readers now have [the global mode](source-table-cache.md), and virtual values [come from the index](indexed-virtual-values.md).
