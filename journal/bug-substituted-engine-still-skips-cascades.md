# A substituted engine still skipped cascades

Found by a tester of [the first fix](bug-substituted-engine-skips-cascades.md), on real processes.

**Symptom.** The cluster kept the children of rows that the source had deleted, and the cutover succeeded.

**Cause.** That fix asked the source for the engine only at CREATE TABLE. It missed `ALTER TABLE ... ENGINE`, a table that was renamed before the stream asked, and one that an earlier release had streamed.

**Fix.** ALTER TABLE asks too, unless its session had NO_ENGINE_SUBSTITUTION. At each connection and after each DDL statement, the stream also asks for the engine of every parent that the catalog has outside InnoDB, and has it copied again with its children if that is InnoDB.

**Test.** `TestParentWithSubstitutedEngineCascades`.

**Cost.** One query for each such parent after each DDL statement.
