# Views of MySQL 5.7 gave syntax errors after the cutover

Found by a tester, on real processes.

A view that did not parse was only a warning. A streamed one is now replaced with the source's quoted text, and one that still does not parse needs an exclusion.

**Test.** `test/repro/regression/mysql57_views_break_at_cutover.py`.
