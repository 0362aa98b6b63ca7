# A table that was created after a dump got a later collation

Found by a tester, on real processes.

**Symptom.** Its first row blocked it until a manual recopy.

**Cause.** A dump is loaded into databases with the source's present defaults, which earlier DDL from the stream inherits. The dump of one database does not have the earlier defaults.

**Fix.** Until the stream has caught up with a dump, a table that diverges is read from the source instead of being blocked. That also covers a change of a row that mydumper failed to read.

**Test.** `TestInProcess/DumpBeforeAChangeOfTheDatabase`. **Cost.** The copy of that table.
