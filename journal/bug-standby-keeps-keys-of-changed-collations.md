# An upgraded standby kept its old keys with U+FFFF

**Found by** an independent model's test.

**Showed.** Index searches on the standby missed those rows until its promotion, and a streamed delete left an index entry.

**Cause.** The [rewrite](bug-unicode-ci-ignores-last-bmp-character.md) was deferred until the table was writable, because the stream takes no locks. That suits indexes on expressions, which are avoided meanwhile. These keys stay in use.

**Fix.** The leader stops the stream, rewrites the tables that the check has found, and continues. This also covers a migration from MySQL that is upgraded before its cutover.

**Rejected.** A recopy would leave the table unreadable, and lose it if the primary failed meanwhile.

**A second bug.** The first run stopped the migration with "context canceled". A stream that waited to reconnect returned that instead of the cause of its cancellation, so a recopy that became due at such a time did the same. `followUntilRecopy` now reads the cause from the context.

**Test.** `standby_keeps_keys_of_changed_collations.py`, which upgrades both sides at once and so covers both. **Cost.** The stream pauses once for the rewrite, and the table is compared again.
