# Remaining differences in the conversion of parameters

Open. Found by a model's comparison of neighbouring cases with MySQL 8.4. No fix was tried.

- A placeholder for the default of `LAG` has no context, so a string stays one, and mysql2's number makes the result a DOUBLE, which rounds a BIGINT.
- After an execution with a DOUBLE, a date function such as `YEAR(?)` converts a later string to a number too.

**Test.** `test/repro/open/answers/remaining_parameter_conversions.py`.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.
