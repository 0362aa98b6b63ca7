# A guessed virtual value was served until the comparison (K23)

**Found by** an independent model's reading of the documented limits.

**Showed.** One row of a keyless table had an indexed virtual value from other settings, outside the preflight's sample. After `migrate wait`, clients read the load's guess.

**Cause.** No lookup tells to which row such an entry belongs. Only the comparison finds the difference, and tables were readable before it.

**Fix.** The load and a recopy mark each InnoDB table with such an index as unconfirmed. Only root can read it until its comparison, and `migrate wait` waits for that.

**A row that changes during the comparison** (`comparison_misses_hidden_virtual_entry.py`). InnoDB hides its entry, and `verify` tolerated every missing entry, so it reported equality.
But InnoDB hides only an entry that differs from the value that the reader computes. If entries are missing, the comparison now reads those values from the table too. If the cluster has exactly those, it lacks the hidden one, and the table differs.
That costs one more scan, only then. 108 verifications of 25 such tables under continuous writes, on 8.4, 8.0.21 and 5.7, reported no false difference.

**Still open.** That inference needs all values. It fails if the cluster rightly has values of other settings in other rows, or if the index also has a column that depends on the time zone. Comparing by bucket would be unsound, because the values of different rows can cancel.

**Test.** `guessed_virtual_value_is_served.py`. **Cost.** Reads of such a table start one scan later.
