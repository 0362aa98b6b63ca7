# A leader does not step down during a long apply of bulk files

Open. Found by an independent model that compared the promises with those of 443ddc7.

A leader is to step down after 8 s without an apply, so that every proposal gets an outcome. [A fix](bug-long-apply-deposes-leader.md) exempted entries with bulk files, for up to 10 minutes. It stays: with the old bound, a legal transaction deposed a healthy leader and got error 1180, and the next leader had to apply the same entry before it served. Small writes now wait instead of failing.

**Test.** `test/repro/open/progress/bulk_apply_outlasts_progress_timeout.py`.
