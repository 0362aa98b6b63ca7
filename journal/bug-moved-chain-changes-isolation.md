# A moved chain changed its isolation level

Found by an independent model's test.

[Moving chains](bug-proxy-fails-movable-sessions.md) missed `SET SESSION TRANSACTION`, and assumed that BEGIN in an open transaction takes the session's defaults.
In MySQL it inherits the open transaction's characteristics, which the proxy and the engine now do too. A chain whose defaults have changed does not move.

**Test.** `test/repro/regression/moved_chain_changes_isolation.py`, which failed before this fix.
