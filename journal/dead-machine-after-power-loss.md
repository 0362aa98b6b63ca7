# A dead machine after a power loss

## Problem

After a power loss no node can rule out that its directory is an [old copy](old-disks.md), so each waits for every other voter. One dead machine then stops an intact majority. The only override was a restart of each node with `--trust-disk`. That flag also skips the vote floor, and the status named the silent nodes only inside one long sentence.

## Options

| Option | Verdict |
|---|---|
| Proceed after a timeout | Can lose an acknowledged write without anyone's decision |
| Turn on `--trust-disk` in the running nodes | Discards what the poll has learned. Of four survivors of five, three could elect a leader without the fourth's newer log. |
| `transload recover` | Keeps one directory, and rebuilds all others |
| Count the named members as empty disks in the poll | Chosen. The existing rule still requires a quorum of directories, and still sets the term and the vote floor. |

## Limits of the waiver

- It is kept in memory, for one verification and at most two minutes. A later power loss needs a new decision.
- It names member IDs, and applies only while they are silent.
- It waits the same 45 s as `--trust-disk`. A waived member has not learned the node's new incarnation, so it could form a quorum with an earlier copy whose witness is still valid. For that reason a directory last used by 637b8e9, whose witnesses never expire, rejects the waiver.
- The command checks on all remaining voters before it changes any.
- It runs without a quorum, so a login cannot be confirmed. An outdated password works only on the nodes that missed its change.

It does not remove the dead members. That is a separate decision, and a repaired machine can rejoin with its data.

## Tests

`TestMajorityProceedsWithoutADeadMachineOnRequest` kills three processes, deletes their witnesses, and gives one survivor an old directory. `TestWaiverNeedsAnIntactQuorumAndExpiredWitnesses` also discards unsynced writes. No real power loss was tested.
