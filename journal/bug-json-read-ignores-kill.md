# The query for the types of a large document ignored KILL

Found by an independent model's test.

JSON_EXTRACT with wildcards expands a document in one call, so DDL waited seconds behind it. On MySQL 5.7 the listing is cubic, and was limited to 4,096 values.

`scan/json_large.go` now selects the types of a large document by their paths, in short queries between which the metadata lock is released. Such a document is sent twice. For a table that one connection reads, see [the sibling](bug-mysql57-keyless-json-stops-load.md).

**Test.** `test/repro/regression/json_read_ignores_kill.py`.
