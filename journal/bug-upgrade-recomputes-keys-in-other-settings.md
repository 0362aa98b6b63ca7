# An upgrade overwrote index values of another session's zone

Found by an independent model's test of an earlier fix (`upgrade_recomputes_keys_in_other_settings.py`).

[The rebuild](bug-upgrade-keeps-stale-index-values.md) took each difference for a stale value. It now leaves a table alone if a differing row depends on the time zone, or the table on the division scale or week format.

**Cost.** Such a table keeps any stale values.

**Test.** `test/repro/regression/upgrade_recomputes_keys_in_other_settings.py`.
