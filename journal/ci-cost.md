# A cheaper CI, with the race detector

**Problem.** CI took 1,412 s of its 25 minutes, and had no `-race`. Each test initialized its own MySQL, `make test-mysql` repeated 306 tests, and four old releases were built.
A script of an open bug could not fail, even if it could not run.

**Changes.** Tests copy an initialized data directory without its `auto.cnf`, so each server still gets its own UUID. `make test-mysql` runs only the tests of tagged files.
Fixtures replace all old binaries but one. A script that cannot run fails. Two suites run at once, because each has a long tail in one package.
The gain of each change was not measured by itself.

**The race detector** found no race under `internal/`. It crashed inside the runtime in 5 of 20 runs of the health throttle's `synctest` simulation; with one thread, in none of 60.

**What failed.** Nodes built with `-race` passed `test/migration` without a report. Both seeds of the fault suite failed after 368 s, which matches their 6-minute deadline, on a host with a load of 70.
They reported no race either. That is too slow for CI, so only in-process tests use the detector.

`TestEntryInTransitBeyondTheProgressTimeoutIsCommitted` sends 8 MiB under real election timers. With the detector it failed in 5 of 22 runs; the one log that was read shows an election and no race.
Without it, 20 of 20 concurrent runs passed. `make test-race` skipped that test until [its failure was traced](check-after-26026d2.md).
