# A 10 KB document stopped a load from MySQL 5.7

Found by an independent model's test.

[The query that ignored KILL](bug-json-read-ignores-kill.md) has the cause and the fix. A sibling: keyless tables over 1 MB asked MySQL 5.7.20 for JSON_STORAGE_SIZE, which it lacks.

**Test.** `TestLargeDocumentsKeepTheirTypes`.
