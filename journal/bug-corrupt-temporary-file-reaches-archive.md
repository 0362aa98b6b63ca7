# Each kind of temporary file has its own rules

**Found by** an independent model's test, `corrupt_temporary_file_reaches_archive.py`.

**Symptom.** Also `corrupt_cursor_file_gives_wrong_rows` and `open_cursors_stop_every_node`. A corrupt byte reached the archive or a client, and open cursors took the descriptors of storage.

**Cause.** Six implementations each decided on checksums, disk space and descriptors.

**Fix.** Package `tempfile` has one file type with a checksum for each 4 KiB, a quota of half the free space, and a process-wide bound on descriptors. A file beyond that bound is opened for each transfer, so nothing is refused.

**Siblings and alternatives.** Cursors, row files, transaction logs, the stream's spool and archive segments use it. The sstables of sorters and temporary databases keep their own checksums, and share the descriptors.

**Tests.** The three scripts, and the tests of `tempfile`.

**Cost.** A random read transfers whole blocks. A transaction's log stops at half of the free space.
