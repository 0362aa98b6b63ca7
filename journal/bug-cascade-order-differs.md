# Referential actions ran in the order of their names

Found by an independent model's test.

A SET NULL ran before the CASCADE on the primary key, so a deleted grandchild survived. [The CHAR and VARCHAR bug](bug-cascade-char-to-varchar.md) has the cause and the fix.

**Test.** `TestCascadesEqualInnoDB`.
