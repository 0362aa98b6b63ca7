# A rollback changed the meaning of proxied prepared statements

**Found by** `TestProxiedSessionsKeepTheirState` and `TestProxyFindsStateOfStoredProgramsAndDynamicSQL`, after the fence was first stored from the cutover on. No release has the bug.

**Showed.** A statement that was prepared under `PIPES_AS_CONCAT` returned 0 after a rollback, once its session had changed `sql_mode`.

**Cause.** A session keeps its handles on the source while it is on the cluster. `ALTER SCHEMA` invalidates them, and MySQL then parses the text again under the present mode.

**Fix.** A session that moves back closes the handles whose settings have changed since. Their next execution prepares them under the saved settings. Named statements were already prepared at each move.

**Tests.** Those two. **Cost.** One more preparation for such a statement.
