# A comparison with another server counts after a failback

**Found by** an independent model's test.

**Symptom.** The source's address moved to a drifted replica and back. A table was copied and compared in between. The cutover succeeded without a row of the source.

**Cause.** Only `cutover` and `resume` recorded the server's UUID, and both saw the first server.

**Fix.** `identifySource` also runs on each connection of the stream, on each connection of a comparison's snapshot, and on the fenced session in the freeze.
Another UUID gives every table a new revision, so a running comparison and its progress no longer count either.

**Siblings.** No comparison was requested in phase `loading`, which a resumed migration enters with published tables. The access mode decides that now.
`switchover_rejects_redirected_standby` compared the UUID of the first source, and now uses the latest one.

**Cost.** One query for each of those connections. **Tests.** Both scripts.
