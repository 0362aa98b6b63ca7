# A partitioned node gave sessions outdated defaults

Found by an independent model's test.

`SET time_zone = DEFAULT` read the node's own state. It now reads as `SELECT @@global.time_zone` does outside a transaction, and gets 1290 without a quorum.

**Siblings.** A login and `COM_RESET_CONNECTION` inherited outdated values too. Both must work without a quorum, so such a session updates the variables that it has not
assigned at its first statement on a current node. If `autocommit` or the quoting mode changes, to which its driver has adapted, it ends with 1290.

**Cost.** A read index for each reset and each such `SET`.

**Test.** `test/repro/regression/isolated_node_uses_stale_default.py`, which fails on 443ddc7.
