# A function that toggled foreign_key_checks lost a child

Found by an independent model's test.

MySQL logs the rows of one statement in one event, with the flags of the first, so the stream cascaded a delete that the source did not. The binlog lacks the fact, and a MySQL replica has the same event.

`stream/key_checks.go` finds the tables that are written by, or own, a function or trigger that uses the variable, also through calls. A second row in an event on such a table has its children copied again. Applications with such programs pay with repeated copies. For programs outside the migrated databases, see [the sibling](bug-unmigrated-program-toggles-foreign-key-checks.md).

**Test.** `TestHiddenCascadesInvalidateTheirTargets`.
