# U+FFFF had no weight in the UCA 4.0 collations

**Found by** an independent model's test (`unicode_ci_ignores_last_bmp_character.py`, `cascade_ignores_character_ffff.py`).

**Showed.** A prefix range up to U+FFFF was empty, `REPLACE` overwrote the prefix's row, and a streamed cascade deleted another parent's children.

**Cause.** The weight table of Vitess has no entry for that character.

**Fix.** `catalog.uca400Collation` gives it MySQL's weights FBC1 FFFF. After an upgrade, the leader compares the stored keys of each index in such a collation with
those computed from the rows, and rewrites a table that differs. `TestCollationWeightsArePinned` has a digest of the keys of all characters below U+20000 in every collation, so a new release of the library cannot change one unnoticed.

**Rejected.** Avoiding those indexes until the check, as for changed functions, would turn every search of a `utf8mb4_unicode_ci` database into a scan during a rolling upgrade, and a primary key cannot be avoided.
So between the first upgraded node and the rewrite, rows that already have U+FFFF in a key can be missed.

**Tests.** Both scripts, `last_bmp_character.txt`, and `upgrade_rebuilds_keys_of_changed_collations.py`.

**Cost.** One search for three bytes in each non-ASCII string of those collations. One read of each affected table after the upgrade. Functions version 3.
