# String parameters ignored their context

Found by an independent model's test (`string_parameter_ignores_its_context.py`).

**Symptom.** `price * ?` with `''` set every price to 0 in strict mode. `COALESCE(?, due)`, `? + INTERVAL` and `TIME(c) = ?` used text.

**Cause.** Only numeric contexts were derived, and only valid numbers were converted.

**Fix.** expression/parameter_context.go also derives date and time contexts. An invalid string is converted, and warns when it is evaluated.

**Siblings.** About 190 combinations of function and string were compared with MySQL. These still differ: a date beside both a date and a string or number keeps its text; a zero date plus an interval is NULL; `HOUR(?)` of `'10:11:12'` is 10, where MySQL can read a date; a strict `DELETE ... WHERE id = 77 + ?` with `''` fails, where MySQL only warns.

**What failed.** Reporting the invalid string at the start of the statement rejected `SET price = IF(? = '', price, ?)`, which MySQL accepts.

**Test.** The script, now in test/repro/regression. Also string_parameters.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** A plan with an invalid parameter is not cached. No format changes.
