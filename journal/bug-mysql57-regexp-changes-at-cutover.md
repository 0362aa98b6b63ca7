# `REGEXP` and `STR_TO_DATE` changed their results at a cutover from MySQL 5.7 (K37)

**Found by** a developer's [comparison with earlier versions](bug-mysql57-groups-are-not-sorted.md).

**Showed.** `name REGEXP BINARY 'A'` and `[[:<:]]word` failed. `\d`, `.` before a newline, and non-ASCII letters matched other rows. `STR_TO_DATE` of February 30 became NULL.

**Cause.** Both had the semantics of MySQL 8.4 at every version.

**Fix.** Below 80000, the operator translates its POSIX pattern for Go's `regexp` and matches bytes. Below 80035, `STR_TO_DATE` accepts 31 days in each month; MySQL's manual gives that threshold, which was not run.
A table's own expressions are unchanged, and an index on `STR_TO_DATE` still serves a query.

**What failed.** A translation for ICU gave the same results, but its step limit ended `'.*c.*'` on 4,000 characters, which MySQL 5.7 answers.

**Two regressions**, from an independent model's test. Under `utf8mb4_unicode_ci`, `'Иванов'` no longer matched the lowercase rows: MySQL 5.7 adds 32 to each non-ASCII byte of the pattern there, and so does the cluster now.
A supplementary character in a utf16 column failed the query, and now becomes `?`.

A third: Go's `regexp` refused nested counts whose product exceeds 1000, as in the usual pattern of a domain name. The outer repetition is now written out; 1,500 generated patterns agree with 5.7.20.

**Upgrade**, run from 96ea947 with three nodes at version 50720. Generated columns, functional indexes, defaults and `CHECK` constraints keep their values, and a search agrees with a scan.
Queries, views and stored programs change to POSIX patterns on each node as it is upgraded.

**Remaining.** Of 6,000 generated patterns in seven collations, 30 differ from 5.7.20. It rejects a branch that has only `x{0}`, and never matches some adjacent anchors such as `${2}`.
An invalid pattern fails only if a row reaches it. The classes of cp1251 and latin2 have other non-ASCII members. MySQL's temporary tables turn February 30 into the zero date.

**Tests.** `earlier_functions_test.go`. **Cost.** An application that was already changed for ICU must use `REGEXP_LIKE`, or raise `transload_mysql_version`.
