# The proxy dropped CLIENT_IGNORE_SPACE

Found by an independent model's test.

`COUNT (*)` from Node.js drivers failed through the proxy, because the node neither offered nor relayed the capability. It does both now, and adds `IGNORE_SPACE` to the
`sql_mode` of a session on the cluster, so that it also holds after a rollback. As in MySQL, a reset removes it.

**Sibling.** The source's login cut a collation of `COM_CHANGE_USER` above 255 to one byte, which named another character set. `SET NAMES` now follows such a login.

**Test.** `test/repro/regression/proxy_drops_ignore_space.py` and `proxy_truncates_change_user_collation.py`, which fail on 443ddc7.
