# Fences of commit IDs were forgotten, or ran out

Scripts: `rolled_back_write_commits_after_oversized_entry`, `any_account_exhausts_commit_statuses`. An independent model's tests found them.

**Cause.** The fenced IDs belonged to an epoch, and a rejected proposal starts another epoch in the same term. The set also had a limit, which any account could reach.

**Fix.** The epochs of one term share the set. When the IDs from clients fill it, one lower bound on `StartIndex` replaces them, and an empty entry moves later IDs above the bound.
The IDs that nodes assign by themselves now start at sequence number 2, have their own set, and are not affected. `TRANSLOAD COMMIT STATUS` rejects them.
A MAC on the IDs would not help, because an account can also request any number of real ones.

**Tests.** The scripts. The second now passes at its first check, because it varies the sequence number, so `TestFencesOutlastAnyNumberOfReservedIDs` varies the series.

**Cost.** After each 262,144 IDs that are declared rolled back, the open transactions that have read an ID get error 1213.
