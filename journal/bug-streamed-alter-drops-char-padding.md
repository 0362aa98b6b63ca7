# A streamed `ALTER TABLE` dropped the padding of `CHAR` values

**Found by** an independent model's test. `96ea947` has it too.

**Showed.** Under `PAD_CHAR_TO_FULL_LENGTH`, MySQL keeps the spaces when `CHAR` becomes `VARCHAR`. The cluster served the values without them, until the cutover's comparison refused.

**Cause.** The stream ignored that mode of a logged statement.

**Fix.** DDL under that mode on a table with a `CHAR` column has the table copied again. That covers new generated columns and conversions to other types.

**Tried.** A rule for statements that read rows missed the case: the cluster makes this change without reading any.

**Test.** `streamed_alter_drops_char_padding.py`.

**Cost.** A recopy, also for DDL under that deprecated mode that changes no value.
