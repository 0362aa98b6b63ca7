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

## Scheduling by load

**Problem.** With 952 scripts, CI took 21 to 24 minutes. Three parts were serial:

| Part | Evidence | Change |
|---|---|---|
| The fault tests with MySQL | Seven runs of one to two minutes took four rounds, because three top-level tests were not parallel | Two rounds, with the same limit of four runs at once |
| `test/migration` | A sample of 16 of its 235 tests with MySQL took 11 s and 0.8 cores each, on a loaded host. Four at once extrapolate to 640 s. | Eight at once |
| The scripts | 16 at once used about 7 of 32 cores for 11 minutes, and started only after another suite | They run beside the Go suites from the start of the second phase |

The race build and the other test builds now happen during the fault tests, at the lowest priority. Only one old release is built.

| Option for the scripts | Result |
|---|---|
| A higher fixed count | Overloads the machine while the Go suites run, and leaves it idle afterward. Overload causes the spurious failures. |
| A recorded number of cores for each script | Needs a whole run after each change, and knows nothing of the Go suites' load |
| Start a script while the CPU load is below 70% (chosen) | Needs no table. A wait for the disk counts as load. |
| Fixed cores for the tests with time bounds | The cores idle while such a script sleeps, and the disk stays shared. These tests get `nice -n -5` instead, and the fault tests with MySQL still run beside no other test. |

A failed test is never repeated. The first `durations.txt` measured only the 43 scripts with the longest sleeps and deadlines. The options were compared by reasoning, not by whole runs.

## Transcripts and virtual time

The longest lane was `make test` followed by the race tests, whose `sql/engine` ran nearly all tests one after another. The race tests now have their own lane, and the long tests of that package are parallel.

**Transcripts gain little.** A text search had suggested 100 scripts that only send SQL. I recorded what 79 candidates really send. Only 13 could become transcripts without losing an assertion, which is about 1% of the scripts.

| Why a script stays | Count |
|---|---|
| Its sessions overlap, or an earlier one holds state | 32 |
| It checks metadata or messages, or sets options of the server or the connection | 16 |
| It accepts error 1235 or the result of any plan, while a transcript has MySQL's one answer | 10 |
| Large or generated input, or statements that MySQL lacks | 8 |

**The consensus tests stay on real time.** `testing/synctest` advances its clock only while no goroutine waits for a socket. The probes of linearizable reads go through `transport/eventloop`, which polls real descriptors.
Virtual time therefore needs a second socket and event loop, and the tests would then cover those in place of the ones that users run. This is argued from the code, not tried. The package is not on CI's longest lane.
