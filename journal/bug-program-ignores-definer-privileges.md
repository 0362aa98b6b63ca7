# Programs ignored their definer's privileges

Found by an independent model's test (`program_ignores_definer_privileges.py`).

**Symptom.** With only `TRIGGER`, an account read and overwrote any column. Programs kept running after their definer lost `TRIGGER` or `EXECUTE`.

**Cause.** Switching to the definer checked nothing, and `OLD` and `NEW` were plain variables.

**Fix.** Each invocation checks the definer, and each use of a row's column checks that column, also as an OUT argument. A routine's creator therefore needs MySQL's automatic grant, which was missing.

**Test.** `testTriggerDefinerPrivileges` and `testRoutineGrants` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** A privilege lookup for each invocation and column, not timed. The definer of an older routine may need a grant.
