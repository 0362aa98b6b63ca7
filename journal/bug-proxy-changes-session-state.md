# A switch changed the state of a session

Found by an independent model's test.

- MySQL converts a literal in PREPARE to utf8mb3, so a text with supplementary characters now travels in a user variable.
- A reset forgot that the session may have set roles, which MySQL keeps.
- `performance_schema` reports `?` for such characters in a variable's name, and the seeds of `RAND()` cannot be read. Both now end the session with 1152.

**Test.** `test/repro/regression/proxy_changes_session_state.py`, which fails on 443ddc7.
