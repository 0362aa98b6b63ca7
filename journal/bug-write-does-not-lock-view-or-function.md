# A write did not lock its view or function

Found by an independent model's test.

Two inserts through one view landed in different tables. A statement that writes or locks now holds a shared lock on the names of its views and functions, and
is planned again if one changed meanwhile. DDL takes that name exclusively. The cost is one lock for each object.

**Test.** `test/repro/regression/write_does_not_lock_view_or_function.py`, which fails on 443ddc7.
