# A cascade trimmed a byte of a wide character

Found by a tester, on real processes.

A utf32 key that ends in U+0420 lost its last byte, so its children survived. [The CHAR and VARCHAR bug](bug-cascade-char-to-varchar.md) has the cause and the fix.

**Test.** `TestCascadesEqualInnoDB`.
