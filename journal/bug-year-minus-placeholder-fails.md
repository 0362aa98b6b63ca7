# A placeholder minus a YEAR gets error 1690

Open. Found by an independent model's test.

This is a regression of 4f1e365d. It declares the placeholder as an integer, so mysql2 sends one, and the difference is unsigned. That commit stays, because the bug that it fixes rounded stored BIGINT values. No fix was attempted, for lack of time.

**Test.** `test/repro/open/answers/year_minus_placeholder_fails.py`.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.
