# Failover time

## Problem

The gap after losing the leader must stay under 1 s, and a saturated cluster must hold no election. A short timeout gives the first and breaks the second. With a 500 ms timeout, Raft campaigns between 500 and 1000 ms, and a split vote doubles that.

## Steps

Measured from the fault to the next leader's first commit, five nodes, 20 runs, on a loaded machine.

| Change | Median | Maximum |
|---|---|---|
| Cut-off leader: ticks count three times once the timeout has passed | 544 ms | 606 ms |
| Crash: campaign when the leader's control connection closes, staggered by id | 25 ms | 563 ms |
| Crash: campaign when its *last* connection closes | 27 ms | 93 ms |
| Leader sends but hears nothing: step down at 750 ms and tell the followers | 763 ms | 785 ms |

I did not measure stock Raft. By its timers the first row would range up to 1 s and the last up to about 2 s.

The 563 ms outlier was a wrong guess that the control connection tells all. An append that was still in flight on the other connection arrived afterwards, counted as a sign of life and cancelled the campaign.

Faster ticks would livelock on slow disks, where a vote's sync outlasts the timeout. A node therefore does not tick while it syncs a vote, and after 2 s without a leader a candidate's ticks slow down. A test elects a leader with syncs of twice the election timeout.

On real processes, with a client on a follower: 63, 191 and 545 ms after `kill -9`, 618 to 645 ms after SIGSTOP, and 18 ms after SIGTERM. I did not find out why one kill took 545 ms.

## A leader that serves nothing

Election time is not the whole gap: a new leader must apply its backlog first. My first rule kept a node from campaigning while it had 256 MiB to apply. Then a slow binlog path left a follower many seconds behind with only 365 small entries, so the rule now uses time. A node that has been behind for 250 ms yields to a voter that is further along.

The fault harness showed the opposite case, with a planted bug: a leader kept its quorum but could not apply, and clients hung. A leader now steps down after 8 s without progress. 5 s was proposed; I chose more because storage write stalls of over a second were measured at saturation, and an election restarts a load.
