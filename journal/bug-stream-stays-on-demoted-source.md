# The stream stayed on a demoted source

Found by a tester.

**Cause.** A switchover by DNS or a proxy leaves established connections alone. The demoted server looked idle, so the lag was 0 while the promoted one took writes.

**Fix.** The lag monitor compares its server's `server_uuid` with that of a new connection. If it differs, the monitor and the stream reconnect. The connection of a cutover also makes the stream reconnect, and that of the stream the monitor, which otherwise missed a switchback.

**What failed.** Two logins every 5 s, which a tester showed to lock the account after a change of its password, and to use up `MAX_CONNECTIONS_PER_HOUR`. Logins now end after one refusal, and are frequent only just after the server has become read-only and idle.

**Test.** `test/repro/regression/stream_stays_on_demoted_source.py`, and beside it `stream_stays_on_demoted_source_after_switchback.py` and `identity_probes_lock_source_account.py`. **Cost.** One login every 5 minutes, or every minute on an idle read-only source. The status can be outdated for that long (`test/repro/open/answers/status_is_outdated_after_switchover.py`).

**`wait`** succeeded meanwhile too. It now has the leader log in once more before it succeeds, and waits for the GTID set of another server. If that login fails, it succeeds with a warning, and after a refusal it tries no more. The test is `test/repro/regression/wait_succeeds_just_after_switchover.py`.
