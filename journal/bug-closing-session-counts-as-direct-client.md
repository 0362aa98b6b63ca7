# A closing session of the migration was listed as an application

Found by `TestProxiedSessionsKeepTheirState`, which failed once in CI: `migrate finish` named two direct clients instead of one.

**Cause.** The Performance Schema is no snapshot. A session that ended between the read of `threads` and that of its attributes looked like one without attributes, so like an application's. `finish` ends several sessions just before it asks.

**Fix.** A client is named only if two consecutive lists have it. The existing test is unchanged.

**Siblings.** A closing proxied session had the same fault. The cutover's other use of the list only ends sessions, so a closing one does no harm there.

**Test.** `TestClosingSessionOfTheMigrationIsNoDirectClient` lists while sessions open and close. It failed without the fix.

**Cost.** One more query after a cutover and in `finish`, outside the freeze.
