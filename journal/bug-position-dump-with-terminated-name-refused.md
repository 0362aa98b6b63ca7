# A terminated file name was refused

Found by an independent model's test (`position_dump_with_terminated_name_refused.py`).

**Symptom.** ZongJi got 1236.

**Cause.** The terminator was part of the name.

**Fix.** See [padded names](bug-gtid-dump-with-padded-file-name-refused.md).

**Test.** `test/repro/regression/position_dump_with_terminated_name_refused.py`.

**Cost.** None measured.
