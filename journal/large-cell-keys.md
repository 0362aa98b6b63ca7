# Large cells under keys of their own

**Problem.** With the levels of 1.5 TB, compactions rewrote each wide row five times, and a scan or an update of a small column moved the whole row.
