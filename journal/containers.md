# Containers

## Problem

A node tells a restart from an old disk by its witness in `/dev/shm`. A new pod has none. It then needs every other voter, or a leader that commits without it.
With one of three pods down, replacing a second one therefore stopped the cluster, although both disks were intact.

## Options

| Option | Verdict |
|---|---|
| Mount the host's `/dev/shm` | Needs no code. Restricted pod security forbids it, and it fails when the volume moves to another machine. |
| Put the witness on the volume | It would be restored with the disk that it must detect. |
| Let the surviving voter confirm from its own log | It cannot rule out a start in between, which acknowledged entries to the voter that is now silent. |
| Leave a record with the surviving voters at a planned stop (chosen) | See [consensus.md](../docs/internals/consensus.md#planned-stops-beside-a-dead-voter). `stop_record.go` has the argument. |

The record needs exactly a quorum less one as holders, and a claim needs all of them. Any quorum without the stopped voter then has a holder.
It is stored before the directory names it, so a late message cannot outlast a revocation.

## Wrong guesses

**The local witness cannot stay valid by itself.** At first a start with it revoked the record at one holder, or else waited until the record had expired. But a copy may have claimed the record before that.
The two halves then both have a quorum: the copy with the holder, and the original with the voter that was silent. Neither half can see the other, and no delay separates them. One of them must need the holder.

**A claim failed because of its own poll.** The old leader was still in office, and appended the new incarnation, which changed the configuration's version. The holder now discounts that one change.

**Every node needed its holders at first.** `trusted_move_from_earlier_release.py` refuted that: on ordinary machines, a majority with valid witnesses must recover by itself.
So only a container gives up its witness. Elsewhere the claim is limited instead, to a start at the witness's own location, which overwrites it.

**Two starts could get the same incarnation** if the clock was behind, so an old copy could claim the record again. [An independent check](check-of-storage-and-traffic-changes.md) found that; the step is now random.

## Cost

Take three nodes A, B and C. A is down, B gets SIGTERM, and C then fails for good. If A and B return within 40 s of their stops, they used to form a quorum at once.
They now wait until 45 s after B's stop. If B is a container that has kept its `/dev/shm`, they need `member proceed-without`, or C.
That is a second failure, in a window of seconds. A stop beside a silent voter also takes one election timeout longer.

## Tests

`stop_record_test.go` fails without each of the rules: the single claim, the version, the revocation, and its refusal after a claim.
`test/repro/containers` runs the manifest's containers in namespaces, on a read-only root with only the binary, as the manifest's user. It cannot check the manifest's schema or Kubernetes' own behavior.
