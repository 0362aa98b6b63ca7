# The stream stayed on a demoted source

Found by a tester.

**Cause.** A switchover by DNS or a proxy leaves established connections alone. The demoted server looked idle, so the lag was 0 while the promoted one took writes.

**Fix.** Every 5 s, the stream and the lag monitor compare their server's `server_uuid` with that of a new connection, and reconnect if it differs.

**Test.** `test/repro/regression/stream_stays_on_demoted_source.py`. **Cost.** Two short connections every 5 s. The status can be outdated for that long.
