# Zones and non-voters

## Problem

With three sites 30 to 80 ms apart, a write took 44, 71 or 120 ms by site, and nothing kept the leader near the application. Every added node became a voter. One follower relayed each bulk file to all others, wherever they were.

## Where the zone is stored

The plan had each node repeat its zone in the handshake. That is unnecessary: a node already updates its member record when its address differs, and now does so for its zone. It waits for `FeatureZones`, or an earlier leader would drop the field and commit updates without end.

## Preferred zones without flapping

Several rules already move leadership: a slow disk, a stalled apply, a full disk and a lost quorum. A preference that ignores them undoes each one.

| Option | Verdict |
|---|---|
| Shorter election timeouts in the preferred zone | Never brings leadership back. Only the order of the campaigns after a crash uses the zone. |
| Return after a fixed delay | A fault that appears only under a leader's load repeats at that period forever. Not built. |
| Each health rule sets a flag on the deposed node | A crash loses the flag, and each new rule must set it. Not built. |
| Every member counts the others' losses of leadership, and doubles the delay from 5 s to 640 s | Chosen. It needs no cause and no stored format. |

The leader also probes the successor's disk first, and honors the 10 minutes that a [slow leader](slow-leader-disk.md) remembers.

**Cost.** A planned restart counts as a loss too, so leadership returns after 10 s instead of 5. A persistent fault that no probe sees causes six returns in the first 11 minutes, and then one in each 11. A member that restarts forgets the counts.

## Non-voters

A non-voter is a Raft learner that is never promoted. Three paths could have promoted one by accident:

- A node with an empty disk joins under a new ID. It inherits the flag from the address.
- A node's update of its own record does not know the flag. The leader keeps it.
- An earlier release ignores an unknown request field. So the request has its own name, and such a node cannot join while the flag is in use.

Two siblings counted learners where they meant voters. The poll after a power loss waited for silent learners in some cases, and now omits non-voters. `DeriveFiles` started its timer after any members' responses, and now counts voters.

## Bulk files

Each zone with several followers has its own relay. The leader then uploads one copy for each zone instead of one in all. Without zones nothing changes.

`TestLoadCrossesToEachZoneOnce` loads 32 MiB of random rows into five nodes in zones a, b, b, c, c, and counts the bytes between zones. The figures are copies of the data that enter a zone:

| Zone | One relay, three runs | A relay for each zone |
|---|---|---|
| Both nodes run | 1.53 to 1.55 | 1.02 |
| One node catches up later | 1.66 to 1.95 | 1.01 |
| Both catch up later | 1.84 to 2.01 | See below |

**What failed.** Ordering the sources by zone was not enough: the second case gave 1.01, 1.26 and 1.61. A restarted node can fetch before its neighbor has reported to it. It now waits for that report during its first second.

For the last case, the zone's member that had applied most relayed the missed files. Three runs gave 1.25, 1.64 and 2.01 copies. That was before the wait for reports. Each node also compared its current index with the other's older report, and so could select itself. Both can be fixed. But a follower cannot tell a slow relay from a slow link between zones, so one slow node could hold back a healthy voter. The commit "Remove the relay for a zone that is behind as a whole" deletes the attempt. An untried option is for each member to prefetch a different share of the files.
