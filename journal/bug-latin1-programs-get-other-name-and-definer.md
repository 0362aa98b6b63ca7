# Programs of a latin1 client got another name and definer

Found by a tester, on real processes.

**Symptom.** A procedure `zählen` arrived as `zÃ¤hlen`, and a trigger with a non-ASCII definer failed with 1449 after the cutover.

**Cause.** MySQL prints some clauses of a program in UTF-8, joins them with the client's text, and labels all of it with the client's character set. The load converted the whole text from that.

**Siblings.** The binlog has the same mixture, so streamed routines, triggers, events and views were wrong too, and so were CREATE USER, ALTER USER and GRANT.

**Fix.** `source/program_text.go` splits the text, and only the client's parts are converted. The boundaries differ between SHOW CREATE and the binlog, and between 5.7 and 8; they were read from 5.7.20, 8.0.21 and 8.4.2.

**Test.** `TestProgramsOfOtherClientCharacterSets`.

**Cost.** A few more queries for each such program with a non-ASCII character.
