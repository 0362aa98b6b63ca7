# A new foreign key of an invalid table hid a cascade

Found by a tester, on real processes.

Its child kept deleted rows. [Cascades through invalid tables](bug-cascade-through-invalid-tables.md) has the cause and the fix.

**Test.** `TestHiddenCascadesInvalidateTheirTargets`.
