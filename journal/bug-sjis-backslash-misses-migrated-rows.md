# A backslash had other bytes in sjis

**Found by** an independent model's test (`sjis_backslash_misses_migrated_rows.py`).

**Cause.** ASCII text skipped the conversion, but MySQL converts a backslash to 815F.

**Fix.** Text with a backslash takes the encoder if the target is sjis.

**What failed.** That also changed the literals of an sjis client, whose byte 5C MySQL keeps. `ConvertClientText` keeps the shortcut.
It changed every sjis key too, because the key encoder converts the ASCII characters to derive its codes. `TestKeyFormatIsStable` caught that.

**Tests.** The script. **Cost.** Rows that an earlier release stored with 5C stay as they are.
