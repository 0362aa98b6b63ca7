# BETWEEN of two equal malformed strings matched their prefix (K40)

**Found by** an independent model's test (`between_with_emoji_deletes_row_of_prefix.py`).

**Showed.** On a utf8mb3 connection, a `DELETE` for a name with an emoji removed the row with the name's prefix.

**Cause.** A key ends at the first malformed byte. Only an equality gave an empty range for such text.

**Fix.** A `BETWEEN` with equal bounds gives the empty range too. Without an index, both servers match the prefix.

**Tests.** The script, and `four_byte_bounds.txt`. That replaces a case of `TestMySQLContradictsItself`, which required the prefix's row. **Cost.** None.
