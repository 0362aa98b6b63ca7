# Literals with an introducer changed in a latin1 client's programs

Found by a tester, on real processes.

**Symptom.** After the cutover, a trigger stored C3BF for `_binary'\xff'`.

**Cause.** The load and the stream converted the body of a view or program to UTF-8, although an introducer labels the client's bytes.

**Fix.** Such a string becomes a hexadecimal literal before the conversion.

**Test.** `TestProgramsOfOtherClientCharacterSets`.

**Cost.** SHOW CREATE prints the hexadecimal form.
