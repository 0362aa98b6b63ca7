# The stream ran cascades that the source had detached

Found by a tester, on real processes.

**Symptom.** The source deleted a parent row and kept its children. The cluster deleted them, and the cutover succeeded.

**Cause.** After one ALTER TABLE renames and rebuilds a parent, InnoDB's cached foreign keys keep the old name. [The first fix](bug-renamed-parent-cascades-only-on-cluster.md) recognises that statement in the forward stream. It missed a statement from the cluster before a rollback, one before `migrate start`, one under `old_alter_table`, and a `recopy` without the repair.

**What failed.** Asking the source. On 8.0.21 and 8.4, SHOW CREATE TABLE, REFERENTIAL_CONSTRAINTS and INNODB_FOREIGN all have the new name. Only the error text of a refused INSERT has the old one, and the migration writes nothing on the source.

**Fix.**
- The cluster refuses that ALTER TABLE while the old source follows, where it would also make every new child row fail after a rollback. Two statements work.
- The first streamed transaction in which a foreign key's action changes a row commits a record (`stream/first_cascade.go`). It is part of the child's revision, so the child is compared again and the cutover refuses a difference. A recopy, or a rename or change of the parent, makes the next cascade a first one again.
- Before that first cascade commits, the stream asks the source whether it still has the child row and not its parent. If so, the child is copied again, and no read lacks the row.

**Remaining.** If the source has the parent row again by then, as after `REPLACE`, it looks like a healthy one whose application has inserted both rows again. Copying the child in that case would never end for such applications, since each copy makes the next cascade a first one.
Reads on the cluster then lack the children from the cascade until the recopy (`test/repro/open/answers/detached_cascade_is_served_until_recopy.py`).

**Test.** `TestDetachedCascadeRefusesTheCutover`.

**Cost.** One query for each first cascade. One more scan of a child for each foreign key whose first cascade follows the table's comparison. If that is just before a freeze, the scan is part of the freeze.

**Considered for the remainder.** Only the binlog up to the source's answer can tell a skipped cascade from a child that was inserted again. The stream would have to decode its whole backlog for each of the first cascades, and follow update cascades into the child's key. That was not built: it stalls healthy migrations, for a defect of the source that the cutover already refuses.
