# A streamed GRANT became a pattern

Found by an independent model's test.

Under partial_revokes only the copy of the accounts escaped wildcards. The stream now uses the same function, for REVOKE and the default database too.

**Test.** `test/repro/regression/streamed_grant_becomes_pattern.py`.
