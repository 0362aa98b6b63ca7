# Cascades differed from InnoDB's

Found by an independent model's test.

Between CHAR and VARCHAR, the stream stored another value than the source, kept a row that it deleted, and deleted one that it kept.

**Cause.** InnoDB compares and copies stored bytes, so a CHAR has its padding: to its length in bytes, or to its full size under ROW_FORMAT=REDUNDANT and in wide character sets. Under NO PAD it strips spaces only if the searching side is a CHAR.
It writes only the columns that changed in the parent, and runs the actions index by index. The stream and client statements each had a simpler model.

**Fix.** Both use `rowcodec.NewKeySearch`, `rowcodec.PadChar` and `Catalog.ListReferencesInExecutionOrder`. The test runs 30 pairs of types and collations on MySQL, through the stream and as a client, and compares errors and rows.

**Siblings.** The check of a child's parent uses the same search. Not covered: InnoDB orders secondary indexes by creation, which a loaded definition does not show; and in utf16, MySQL 8.4 itself stored garbage for a cascade from VARCHAR to CHAR.

**Cost.** As on MySQL, an unpadded VARCHAR no longer finds its CHAR parent under a NO PAD collation.

**Test.** `TestCascadesEqualInnoDB`.
