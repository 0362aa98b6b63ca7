# A source at its connection limit stayed fenced

**Found by** an independent model's test.

**Showed.** The leader crashed in a cutover's freeze, and the application's pool grew to `max_connections`. Neither side accepted writes afterward.

**Cause.** The next leader's lag monitor took the one connection that MySQL reserves for an administrator, so the unfencing never got one.

**Fix.** After such a refusal, the leader stops its other tasks on the source until the attempt has ended. Lifting a schema fence no longer needs a second connection.

**Test.** `TestAbortedCutoverUnfencesASourceWithOneFreeConnection`. **Cost.** The stream reconnects after that attempt.
