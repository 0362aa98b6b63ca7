# Keys and rows

## String keys

Keys must sort and tie exactly as InnoDB's do, or unique checks and the load's ranges go wrong.

1. Weight strings padded to the column length. Not built: exact, but a VARCHAR(255) key takes 510 bytes.
2. Weight strings without trailing spaces, escaped. Not built: wrong under PAD SPACE, where 'a\t' sorts
   before 'a', and two bytes per character.
3. Chosen: one byte for the weight of each printable ASCII character, and a gap byte plus the weight for
   others. Under PAD SPACE the terminator has the rank of a space, and an inner space is coded below or
   above it according to the next other weight. No escaping is needed.

The ASCII table is derived from Vitess's weights at first use, leaving out characters that start a
contraction. An index entry for a 36-character string costs 60 ns by the table, and 980 ns when one accented
character sends the string through the collation. `TestKeyFormatIsStable` pins the bytes for all
collations, since an update of the weights would silently change stored keys.

Comparing with InnoDB's order for every supported collation found one fault: in the accent- and
case-sensitive collations Vitess gives the empty string no level separators, but gives them to a string of
ignorable characters, which MySQL holds equal. Trailing separators are now dropped.

## Rows

The first plan had a schema version in each row and a layout for each version. Instead a column keeps its cell
position for good, and a row stores its cell count. ADD COLUMN needs one value in the definition, and a
dropped column costs one byte per row until the next rewrite. Encoding a row of 8 columns takes 74 ns and
decoding 32 ns, without allocation.

## Numbers as text

Wrong guess: MySQL parses JSON numbers correctly. Converting 123456789012345678901234.5 gave a double one
unit lower than ours. Its parser collects about 17 digits in floating point and scales them. Text from
clients is now rounded the same way, while MySQL's own output is read exactly. In that output a number
such as 1.50 can only have been a DECIMAL, and is stored as one.

MySQL shortens a FLOAT to 12 characters and a DOUBLE to 22 when it makes a string of it, but not in a
result set. ALTER TABLE refuses such values instead of guessing the shortened form.

Building JSON nodes in a pooled stack, instead of in a local variable that escaped, took a 110-byte
document from 2,400 ns and 8 allocations to 740 ns and none (single runs on a loaded machine).
