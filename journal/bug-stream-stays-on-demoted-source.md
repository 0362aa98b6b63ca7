# The stream stayed on a demoted source

Found by a tester.

**Cause.** A switchover by DNS or a proxy leaves established connections alone. The demoted server looked idle, so the lag was 0 while the promoted one took writes.

**Fix.** The lag monitor compares its server's `server_uuid` with that of a new connection. If it differs, the monitor and the stream reconnect. The connection of a cutover also makes the stream reconnect, and that of the stream the monitor, which otherwise missed a switchback.

**What failed.** Two logins every 5 s, which a tester showed to lock the account after a change of its password, and to use up `MAX_CONNECTIONS_PER_HOUR`. Logins now end after one refusal, and are frequent only just after the server has become read-only and idle.

**Test.** `test/repro/regression/stream_stays_on_demoted_source.py`, and beside it `stream_stays_on_demoted_source_after_switchback.py` and `identity_probes_lock_source_account.py`. **Cost.** One login every 5 minutes, or every minute on an idle read-only source. The status was outdated for that long; see below.

**`wait`** succeeded meanwhile too. It now has the leader log in once more before it succeeds, and waits for the GTID set of another server. If that login fails, it succeeds with a warning, and after a refusal it tries no more. The test is `test/repro/regression/wait_succeeds_just_after_switchover.py`.

**The status** showed a lag of 0 until the next login. Rare logins are needed only for an account with an hourly limit, which `SHOW CREATE USER` shows on 5.7 and 8.4. Other accounts now log in
every second on an idle server. They also log in every 5 s on a busy one, because a heartbeat job can keep writing to a demoted server. Without a successful login in 10 s, the status has `lag_is_unknown`.
Setting `connected` to false instead would keep a limited account from ever cutting over. The cost is up to 86,400 logins a day. The test is `test/repro/regression/status_is_outdated_after_switchover.py`.
