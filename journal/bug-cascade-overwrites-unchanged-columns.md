# A cascade overwrote unchanged columns

Found by an independent model's test.

ON UPDATE CASCADE of a composite key turned the child's 'DE' into the parent's 'de'. [The CHAR and VARCHAR bug](bug-cascade-char-to-varchar.md) has the cause and the fix.

**Test.** `TestCascadesEqualInnoDB`.
