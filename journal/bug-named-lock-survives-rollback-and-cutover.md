# A named lock survived a rollback and the next cutover

Found by an independent model's test.

Another client held the name on the source meanwhile, and the first holder then overwrote its write. Only row and table locks ended at a switch.

**Fix.** A session that has held a named lock since before a rollback gets error 1152 once the writes have returned. A first cutover does not end such a lock: a name belongs to no database, and it never excluded the source's clients.

**Cost.** Holders that use only other databases lose their locks too.

**Test.** `TestNamedLockEndsWhenTheWritesReturnAfterARollback`.
