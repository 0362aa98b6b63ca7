# A replaced dump got the position of the earlier file

**Found by** reading. `dump.Open` reads the GTID set, and `Dump.Read` opens the file again. A newer dump at that path was loaded at the older position.

**Fix.** `Read` requires the set that `Open` saw. **Test.** `TestDumpThatIsReplacedAfterOpenIsRejected`.

**Sibling, no bug.** A dump with `--where` and `--skip-comments` does pass as complete, but in a run with and without a primary key, applications could not read its tables, and the cutover was refused with the missing rows.
