# A witness expires

## Problem

Three cases lost acknowledged writes with one old disk:

1. While one node of three was down, a second moved to another machine with `--trust-disk` and acknowledged a write. Its directory on the previous machine still had a witness, and elected a leader with the node that had been down.
2. The only voter moved, the cluster grew, and the previous machine started while it was cut off.
3. An old directory of the only voter started on a new machine while it was cut off.

In 1 and 2, no message can reach the previous machine or its partner. Their inputs differ from an ordinary restart only in the time that has passed. So either time decides, or the moved copy must never commit.

## Options

These were compared by argument; only the last was built.

| Option | Cost in availability | Verdict |
|---|---|---|
| `--trust-disk` has no effect on another machine | None for ordinary stops. A moved node needs `recover` and a rebuild of all others. | It needs a machine identity. A cloned virtual machine keeps one and a container loses it. `recover` also has the same hazard, so the loss would only change its name. |
| A trusted copy joins only members that were running when it stopped | It spares a stop beside a voter that died earlier. | It also rejects correct uses after a power loss, and still needs the expiry. |
| Peers confirm an expired witness from their incarnation tables | None gained | With an odd count and no quorum of valid witnesses, the expired and the silent voters always could have been a quorum. |
| The witness expires after 60 s, and each trusted start waits 60 s | Every long stop counts as a reboot, also on a laptop. Every override takes a minute. | The starting point. |
| The same with the exemptions below | See Cost. | Chosen. |

The exemptions:

- The wait counts from the last activity, or the first start, on this machine. After a power loss, the service manager starts the node long before an operator arrives, so the override is immediate.
- A trusted node polls while it waits, and votes as soon as the poll succeeds.
- A node without a peer address, and the nodes of `cluster up`, are exempt. This cannot be derived from loopback addresses, because `--peer-route` tunnels connect such nodes across machines.
- The witness of `restore` and `recover` did not age before the first start. [A check](check-stream-and-founding.md) got two clusters from that, and it now ages too.

The lifetime is 40 s. The slowest restart that was measured took about 10 s, and a longer lifetime lengthens the outage of a trusted move by as much.

The age is the file's modification time. `CLOCK_BOOTTIME` would not depend on clock steps, but the witnesses of 637b8e9 lack it, and so would not expire after an upgrade.

For case 3, the only voter no longer passes a poll at all. My first rule let it pass if all its learners responded. But the only voter can remove a learner that is down, and promote others, without that learner's knowledge.

The handshake also no longer accepts a peer without an incarnation once another copy of it has had one.

## Cost

- If a voter is down and no majority has valid witnesses, the operator is now needed after a stop of over 40 s, as after a reboot. With five nodes, that takes three that were down together.
- A cluster of one with a peer address needs `--trust-disk` after a reboot or a stop of over 40 s.
- A move with `--trust-disk` takes 45 s more.
- One system call a second.

## Tests

`store_witness_test.go`, `TestOnlyVoterWithTheWitnessOfAPreviousMachineDoesNotLead` and `TestOldDiskOfTheOnlyVoterOnANewMachineWaitsInAPartition` age the files. `stale_witness_after_trusted_move.py` waits in real time.
