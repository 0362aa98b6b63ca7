# Requests of the MySQL fault tests took over 20 s on saturated cores

**Found by** two runs of the fault suite, whose nodes' logs were not kept. Runs with three clusters on four cores then showed two different waits.

**DDL beside overlapping readers** (caused by 88a68527). The test's samplers read `tracking_events` without a gap, and `CREATE INDEX` took up to 17.6 s across leader changes.
DDL waited for two rounds of readers, blocked reads for 250 ms in vain, waited for a third round, and then blocked reads for a fourth. Before 88a68527 it took two rounds.
It now waits for one round, and takes the timeout of its first block from that, so readers of under 3 s cost two rounds again. DDL that excludes writers throughout is unchanged.
Test: `TestDDLWaitsForOnlyTwoOfOverlappingReaders`. Cost: the first attempt can block reads for up to 3 s, and a second idle reader is enough for that.

**Writes during a cutover** (older than a400a097). A write to the cluster waits for the whole phase `cutting_over`, as documented. That phase took 14 s and 15 s, and a stop of the leader at its end added 5 s.
More than half of it preceded the fence, where the leader waits for running events, and disabled each event with eight round trips to the source. That step now takes three for each event. It has no new test.

**Open.** The phase has no single slow step, and grows with the load of the machine. On sufficiently overloaded cores either wait can still reach the tests' limit.
