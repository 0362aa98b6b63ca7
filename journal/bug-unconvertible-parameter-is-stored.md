# An unconvertible parameter is stored with question marks

Open. Found by an independent model's test.

Under `IGNORE` or without strict mode, a parameter that its column's character set cannot hold is stored with `?`, like a literal. MySQL 8.4 converts it before the execution, and fails with 3988 in every mode.

No fix was tried. MySQL 5.7.20 and 8.0.21 stored the same rows as Transload, so the refusal would fail writes of their applications after a cutover. No one answer matches all sources.

**Test.** `test/repro/open/limits/unconvertible_parameter_is_stored.py`.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.
