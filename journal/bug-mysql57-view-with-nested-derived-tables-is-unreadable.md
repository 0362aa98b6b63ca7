# A view of MySQL 5.7 with nested derived tables could not be read

**Found by** an independent model's test, as a lead about long names. The length does not matter.

**Showed.** `migrate start` failed with error 1046 for such a view. One that the stream had created failed `verify`.

**Cause.** In a session without a default database, 5.7.20 fails `SHOW CREATE VIEW` if a derived table contains another.

**Fix.** After that error, the session selects `information_schema` and repeats the statement. The view's own database would shorten the printed names. 8.0.21 and 8.4 showed no such error for 14 views.

**Test.** `mysql57_view_with_nested_derived_tables_is_unreadable.py`.
