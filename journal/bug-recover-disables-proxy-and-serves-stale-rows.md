# Proxied applications read a paused copy after a recovery

Found by an independent model's test.

`recover` and `restore` disabled the proxy and paused the stream, so applications silently read rows that lacked their acknowledged writes. Keeping the proxy on would let a restored copy use the source unasked. It is now suspended: its accounts get 1290, which names the two commands that end the suspension.

**Test.** `test/repro/regression/recover_disables_proxy_and_serves_stale_rows.py`. **Cost.** One command for the operator, and an optional field in the migration's record.
