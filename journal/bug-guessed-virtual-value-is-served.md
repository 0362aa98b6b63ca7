# A guessed virtual value was served until the comparison (K23)

**Found by** an independent model's reading of the documented limits.

**Showed.** One row of a keyless table had an indexed virtual value from other settings, outside the preflight's sample. After `migrate wait`, clients read the load's guess.

**Cause.** No lookup tells to which row such an entry belongs. Only the comparison finds the difference, and tables were readable before it.

**Fix.** The load and a recopy mark each InnoDB table with such an index as unconfirmed. Only root can read it until its comparison, and `migrate wait` waits for that.

**Still open.** The comparison can miss the entry of a row that changes meanwhile. No attempt was made, and no script shows it.

**Test.** `guessed_virtual_value_is_served.py`. **Cost.** Reads of such a table start one scan later.
