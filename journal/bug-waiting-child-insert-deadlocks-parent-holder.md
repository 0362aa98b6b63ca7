# Foreign key checks ran at the wrong point of a write

Scripts: `waiting_child_insert_deadlocks_parent_holder`, `rejected_update_exhausts_auto_increment`, from an independent model's tests.

**Cause.** A child row published its index entries before it waited for its parent, so the parent's holder waited for it in turn. An `UPDATE` raised the `AUTO_INCREMENT` counter before its checks.

**Fix.** `txn.ForeignKeyChecks` has one step before the entries, which locks the parents in other tables, and one before the counter. `INSERT` and `UPDATE` share both.

**Siblings.** An `UPDATE` of a foreign key deadlocked alike (a scenario in test/isolation). **Cost.** Such an `UPDATE` looks its parent up twice.
