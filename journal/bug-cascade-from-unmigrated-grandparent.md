# A cascade from an unmigrated grandparent was lost

Found by an independent model's test.

A key that was added after the start let deleted rows survive the cutover. [Cascades through invalid tables](bug-cascade-through-invalid-tables.md) has the cause and the fix.

**Test.** `TestHiddenCascadesInvalidateTheirTargets`.
