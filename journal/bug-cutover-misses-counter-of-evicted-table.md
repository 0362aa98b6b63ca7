# A cutover missed the counter of an evicted table (K44)

**Found by** a review of the known limits.

**Showed.** An insert was rolled back while the source's table instrument was briefly off, and the table then left the source's caches. The next reading kept its old `AUTO_INCREMENT` value.

**Cause.** The freeze reads the tables with counted writes and those of `SHOW OPEN TABLES`. It noticed `FLUSH TABLES`, but no eviction.

**Fix.** After any change of `Table_open_cache_overflows`, it reads every counter, without opening the tables. MySQL evicts a definition only after the last instance of its table, so that counter covers both caches.

**Limit** (from the code, not run). If InnoDB also evicts the table between the last two readings, `information_schema` shows one less, so the last uncommitted ID can be given out again. The guarantees allow that for any uncommitted ID.

**Test.** The case of `t12` in `TestSnapshotReadsAgainWhateverMayHaveChanged`, against real MySQL. It needs one cache instance, because the reader's own instance otherwise keeps the table.

**Cost.** One pipelined query. The freeze of a source whose table cache overflows reads all counters, as after `CREATE TEMPORARY TABLE`. That was not timed.
