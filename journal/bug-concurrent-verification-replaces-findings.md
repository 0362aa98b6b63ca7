# A verification replaces the findings of a concurrent one

**Found by** an independent model, in the code. It was not shown on real processes.

**Cause.** Of two verifications with differences, the later result replaced the record. A recopy of its tables then removed that record, although the other one had read a further table later and found it different.

**Fix.** A result is merged with a record that has changed since its verification began. A result without differences already left such a record alone.

**Cost.** None. **Test.** `TestRecopyKeepsTheFindingsOfAConcurrentVerification` covers the merge, but not the race.
