# Streamed DDL meant something else on the source

Found by an independent model's test.

In statement format, TRUNCATE of a temporary table emptied the migrated table of that name.

**Cause.** The stream executed any DDL that the planner accepted, although the text does not always determine the result.

**Fix.** `stream/inexact_ddl.go` refuses such DDL, which has its tables copied again: an event with the thread-specific flag; numbering of keyless rows; a stored column that a copy may have recomputed in the statement's zone;
a label or default that CREATE TABLE ... SELECT may have printed inexactly; a foreign key that the session's default engine ignored; a routine named with other accents.

**Cost.** Those tables are unreadable until they are copied. Each streamed CREATE TABLE costs the source one dictionary query.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
