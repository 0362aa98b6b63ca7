# A fenced source answers some prepared writes with error 3989

**Found by** an independent model's random histories.

**Showed.** After a cutover, a newly prepared write to the parent of a cascade got error 3989 on the source. The runbook named that error only for sources without an option file.

**Cause.** Each source from MySQL 8.0.22 now gets read-only databases, and MySQL checks those first for such a statement.

**Not changed.** The leader cannot choose MySQL's error. Without that fence, a restart with other options accepts writes that the cluster lacks, which is worse. The runbook names both errors.
