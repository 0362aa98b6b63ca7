# `verify` misses a differing row that a cascade moves

**Found by** an independent model's test.

**Symptom.** Between two snapshots of a verification, `ON UPDATE CASCADE` moved a differing row into a range that was already compared. The verification and the cutover succeeded.

**Cause.** Compared ranges stay valid only because the stream checks the before image of each row that enters them. A cascade has none. Neither has an update of a primary key with a MINIMAL image.

**Fix.** The stream changes the table's record `migration/moved_rows/ID` in the commit of such a move. An unfinished comparison that sees another value at its next snapshot starts that table over, under a single snapshot.

**Rejected.** A single snapshot for every table with a cascade into its primary key: common frameworks define that for each join table, and rarely use it.

**Cost.** While such moves recur, that table's comparison holds one long snapshot, and starts over after a leader change. **Test.** `verify_misses_row_that_a_cascade_moves.py`.
