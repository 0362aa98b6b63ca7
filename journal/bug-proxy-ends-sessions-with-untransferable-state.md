# A switch ends some sessions that have no lock (open)

Found by a model that compared the manual with that of 443ddc7, which promised a switch without errors.

**Cause.** MySQL cannot report the seeds of `RAND()`, or set `FOUND_ROWS()` and `ROW_COUNT()`. The cluster cannot follow the source's `SYSTEM` time zone, and a read that outlasts a rollback may lack the source's writes. Continuing would give a wrong answer, so these sessions get error 1152.

The manual had narrowed its promise to sessions that can move. It has the promise again, and these cases are a known issue.

**Test.** `test/repro/open/progress/proxy_ends_sessions_with_untransferable_state.py`.
