# An event that ignored its cancellation stopped all events

Found by an independent model's reading, and shown with a test executor.

At the end of a term the scheduler waited for its runs. If the node led again while one was in a statement that does not check for `KILL`, no event ran until that ended.

**Fix.** It waits for them only when the node stops. A run of an earlier term cannot commit, because its hook checks the epoch.

**Test.** `TestRunThatIgnoresItsCancellationDoesNotBlockTheNextTerm`.
