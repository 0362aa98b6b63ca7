# A slow disk on the leader

## Problem

The leader starts the next entry only after its own sync, and handed over only if one sync of a committed entry took 2 s. So a slow disk throttled the cluster for good. A stalled one also stopped a load, which syncs a bulk file before it proposes anything.

Three nodes, with delays injected by `strace`, on four cores of a machine with a load average of about 50:

| Fault | Limit | Before | After |
|---|---|---|---|
| Each sync takes 1 s; 8 writers | A follower's latency | Median 1,998 ms; 4 writes/s | 5 ms; 500 writes/s |
| Syncs stall during a load of 13 s | 13 s and one handover | No progress in 60 s | Complete after 15 s |

## Options

| Option | Verdict |
|---|---|
| Commit without the leader's disk | The leader must still apply entries and write a load's files. It would not help the second fault. Not built. |
| A lower fixed limit | On a busy shared disk, every leader would exceed it. |
| Compare the durations of real syncs | During the second fault the followers sync nothing, and the leader is stuck outside the log. |
| All members probe all the time | Five times the idle syncs, and the samples are from different moments. |
| The leader probes, and after a slow probe all do during the same second | Chosen. |

Four rules prevent flapping:

- The leader's *fastest* probe is compared with the others' *medians*. One fast probe ends the comparison.
- The leader's measurement covers the whole window. My first version declared a stall as soon as a probe was a second old. Had all disks stalled and then recovered, the others' medians would have been low.
- Near bulk files, only 500 ms counts as slow. The cost is that syncs of 100 ms cause no handover during a load or an index build.
- A member remembers for 10 minutes how slow it was as leader. Slowness that follows the leadership thus causes at most n − 1 handovers in that time.

## Cost

Four syncs of 4 KiB a second on the leader, also when idle. A handover takes the wait for the next probe, up to 250 ms, then 50 ms, the window of 1 s, and an election. Members of release 637b8e9 do not respond to the comparison, and count as slow.

## Tests

`disk_health_test.go`: a slow and a stalled disk, a slow majority, a stall of all disks, and slowness that follows the leadership.
