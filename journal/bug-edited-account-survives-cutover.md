# An account that a direct edit had removed survived the cutover

**Found by** an independent model's test.

**Symptom.** After `UPDATE mysql.user`, the cluster kept the old name of an account that the stream had created.

**Cause.** The cutover dropped only names that an earlier copy had listed.

**Fix.** It drops every account that the source lacks, except reserved and local ones. Releases 95ef8f9 and d233862 marked no account as local, so the first `migrate start` marks all existing ones, and an unlisted account without a password time, as those releases wrote it, stays.

**Test.** `test/repro/regression/edited_account_survives_cutover.py`.

**Cost.** None.
