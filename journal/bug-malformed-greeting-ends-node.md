# A malformed greeting ended the node

Found by one failure of `TestStoredDataOpens` on a busy host.

**Symptom.** The node exited with a panic while it connected to its old source.

**Cause.** The client library indexes the server's greeting without checking its length. Probably another program was listening at the address in the fixture.

**Fix.** `dial`, which opens every connection to a source, turns the panic into an error that is retried.

**Test.** `TestTruncatedGreetingIsATransientError` in internal/migration/source.

**Cost.** None.
