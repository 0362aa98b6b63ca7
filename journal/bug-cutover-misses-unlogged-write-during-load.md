# The cutover misses an unlogged write during the load

**Found by** an independent model's test. It was a regression from 637b8e9.

**Symptom.** A row changed with `sql_log_bin=0` during the load of a 460 MB table. The cutover succeeded with the old row.

**Cause.** The [one-pass check](one-pass-check.md) counted the ranges of a load of 256 MiB or more as compared, and read again only the rows that the binlog named.
It also missed a row omitted from the middle of a range. A value that the decoder had changed failed its hash, but the second pass used the same decoder and called it equal.

**Fix.** Every table is read a second time. The check of the load remains as the one part that the second pass cannot replace:
each decoded value must format to the text that the source sent (`scan/decoder_check.go`). A mismatch fails the read, in the load and in the comparison, so nothing can overrule it.
The lookups of changed rows only served to skip the second pass, and are removed with their records. Saved progress of version 1 is ignored, because it may have ranges that were never read again.

**What failed.** The hash of the one-pass check also summed the JSON types that the source reported. As a hard error, that rejected a correct document in
`DigestsWithLearnedPathsDetectTypes`, where the reported types do not correspond one to one to the values. Only the text of a document is checked.
MySQL 5.7 prints doubles and control characters differently, so its documents were exempt at first (K132). Go's JSON parser now compares their tokens (`TestDecoderRejectsAnotherDocumentFromMySQL57`). The first version stopped a load at an opaque string, which only 5.7 prints in base64.

**Cost.** The source reads each page twice before a cutover, as in 637b8e9. The published takeover times of large tables predate that.

**What no comparison before the freeze can find.** An unlogged write after a table's last comparison leaves no trace in the binlog, and InnoDB keeps no checksum of a table's rows.
The write counters of `performance_schema` also count logged and rolled-back writes, so under traffic they cannot single it out. Only a scan inside the freeze finds it, and that would take hours on a large table.

**Tests.** `TestCutoverFindsAnUnloggedWriteToALargeTable` replaces the script, which takes 30 s and also passes. `TestDecoderRejectsAValueWithAnotherText`, `TestComparisonFindsPlantedBugs`.
