# A fenced MySQL 5.7 kept a second holder of a named lock (K31)

**Found by** a review of the known limits (`fenced_mysql57_keeps_granting_named_locks.py`).

**Showed.** After a cutover, a client reconnected to the old source and got a lock that the cluster had granted too. It kept that until the rollback or `finish`.

**Cause.** MySQL 5.7 starts with its instrument for metadata locks disabled, so the leader saw no holder.

**Fix.** The cutover enables the instrument before it ends all direct sessions, so every later lock is visible. The leader then ends holders and reserves their names, as on MySQL 8.
After a restart of the source it repeats both steps. An abort or rollback disables the instrument.
That needs `UPDATE` on `performance_schema.setup_instruments`, which the preflight names. Running the statement through the applier was tried, and had no effect.

**Still open.** A holder lasts until the next search, for up to 500 ms. No fix exists for that: MySQL checks no privilege, variable or read-only state for `GET_LOCK`, and the names cannot be listed in advance.
Nothing shows the holders with `performance_schema=OFF`, or on a MySQL 8 whose operator has disabled the instrument.

**Test.** The script. It replaces one that asserted the second holder. **Cost.** Two or three more queries in the freeze of a cutover from MySQL 5.7.
