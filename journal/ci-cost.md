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

## The detector's shadow memory

A CI run took 3,029 s, and eight tests with large buffers failed only under the detector. `internal/consensus` alone, on an otherwise idle machine, failed five tests and spent 18 of its 28 CPU minutes in the kernel.
The detector clears the shadow of an allocation above 64 KiB by mapping it again. Each page then faults anew, which is slow on a virtual machine whose host takes free pages back. The fault cannot be preempted, so it stalls the garbage collector.

| Five of those tests, one run each | Result | Elapsed | Kernel time |
|---|---|---|---|
| Default | 4 fail | 119 s | 417 s |
| `GORACE=clear_shadow_mmap_threshold=1073741824` (chosen) | All pass | 11 s | 24 s |

The setting changes how the shadow is zeroed, not what is detected. The [earlier explanation](check-after-26026d2.md) stopped one step short of this cause.
With the setting, the entry-in-transit test sends its 8 MiB in a race build again, and passed 6 of 6 runs.
