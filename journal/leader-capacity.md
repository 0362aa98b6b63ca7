# The leader on the fastest machine

## Problem

The question for five separate machines was what keeps them from 6,000 tx/s and 20,000 reads/s at a commit p99 of 25 ms, and from a saturation of 9,000 tx/s.

Each had 8 virtual cores, and three more ran `drivetraffic` with 2,000 connections spread over all nodes. The data was 1 GB, the nodes used TLS and `--memory 4GiB`, and every read and acknowledged transaction was checked.
These are single runs of 30 to 40 s, after [the prepared apply](prepared-apply.md). Rates are three times those of one client machine, and latencies are that machine's, in intervals of 10 s.

| Leader | Offered tx/s | Committed | Commit: median, p99, ms | The leader's cores: node, other work, stolen, idle |
|---|---|---|---|---|
| The elected one | 6,000 | 5,100 to 5,500 | 81 to 89; 153 to 202 | 3.9; 0.6; **2.6**; 0.8 |
| The fastest, by a transfer | 6,000 | 6,000 | 11 to 12; 32 to 37 | 4.2; 1.4; 0.1; 2.2 |
| The same | 12,000 | 10,600 to 11,700 | 34 to 40; 77 to 87 | 5.6; 1.4; 0.2; 0.8 |
| The same, with 1,000 reads/s | 300 | 300 | 4.8; 9.8 | 0.8; 0.3; 0.1; 6.5 |

The machines were of one type, but the hypervisor withheld about 40% of the processor time of two of them. **Which node won the election mattered more than any change of the code.**
The [health check](health-by-comparison.md) ignores that on purpose, because a busy leader's own latency says nothing about a successor.

The p99 of 25 ms is still missed. The two contended machines stayed in the cluster as followers, with two fifths of the clients. In a trace of the leader, each of the eight goroutines that a commit passes waited 1 to 2 ms
for a processor at the 99th percentile, and a follower's link was once silent for 43 ms. The network's tunnel takes most of the "other work".

## Options

| Measure | Verdict |
|---|---|
| Time a task on all cores | It ranked the five machines correctly, but takes the cores from the clients, and the leader's own load distorts it. |
| Apply time for each entry | It grows with the node's load, so every leader would look slow. |
| **Cores, less the stolen share, times the speed of one core (chosen)** | The stolen share was about the same on a machine as the leader and as a follower: 37 and 41%. The speed is the fastest of 21 compressions of 16 KiB. |

Other processes on the same machine are not counted.

## Against needless handovers

A planned transfer pauses clients for tens of milliseconds, and ends long transactions, named locks and temporary tables. So the leader moves only while it uses 60% of its capacity, to a voter with 1.4 times as much,
and never while such a session exists. An application that always holds a named lock therefore keeps its leader. A former leader reports its capacity as the leader for an hour, in case leading itself lowers it.

The first row above is 77% of that machine's capacity, and the ratio is at least 1.55. **The automatic handover has not run on those machines,** which were no longer available.
On one host, a leader with one core beside followers with four handed over 16 s after the traffic began. The longest gap was 100 ms, no transaction failed, and the final check passed.
