# A handshake with gbk silently got utf8mb4

Found by an independent model's test (`handshake_character_set_ignored.py`).

**Symptom.** Text was stored wrongly, and an escaped value could run as SQL.

**Cause.** A collation that Transload lacks was treated like one that MySQL does not know.

**Fix.** Such a login gets error 1235, as `SET NAMES gbk` does. If only the collation is missing, the default one of its character set is used.

**Test.** The script, now in test/repro/regression.

**Cost.** Clients that name big5, gbk, gb18030 or tis620 must select another character set.
