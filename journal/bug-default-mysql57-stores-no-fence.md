# MySQL 5.7 with its default options got no stored fence

**Found by** an independent model's test of the fix of K8 (`default_mysql57_stores_no_fence.py`).

**Showed.** `finish` locked no account, and a restart without the confirmed option accepted writes. The fence triggers and the locks of stale readers were missing for the same cause.

**Cause.** Statements under the fence run in the applier of a named channel. With `master_info_repository=FILE`, MySQL supports only the default channel.

**Fix.** Such a source runs them in its default channel, if that has no source. Changing the repositories for a moment was rejected: after a crash, MySQL would find a named channel that it cannot load.

**Test.** The script. **Cost.** Up to four queries for each batch before MySQL 8.3.
