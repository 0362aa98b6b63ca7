# A parameter took the collation of a later `SET NAMES`

**Found by** a lead of an independent model's test, reproduced against MySQL 8.4.

**Showed.** After `PREPARE` and `SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci`, `? = 'A'` failed with 1267. After `utf8mb4_bin` it was false for `'a'`, and true in MySQL.

**Cause.** The literals kept the collation of the `PREPARE`, and the parameters did not.

**Fix.** A text parameter gets that collation if the character set is the same. Another character set is not converted, because it may lack characters that the parameter's column has.

**What failed.** Doing so for every version. An independent model's test showed that MySQL before 8.0.22 takes the collation of the execution (`parameter_keeps_collation_after_earlier_mysql.py`).

**What remains.** Of eight statements after a change of `time_zone`, one differs: MySQL converts a `TIMESTAMP` literal with an offset at `PREPARE`, and the cluster at each execution.

**Test.** `parameter_collation_after_set_names.txt`. **Cost.** None.
