# Writes waited for a source that had stopped responding (K79)

**Found by** a review of the siblings of [the stalled freeze](stalled-freeze.md).

**Showed.** The source hung after the attempt had connected. Writes on the cluster waited until the attempt expired.

**Cause.** Only a failed connection marked the freeze as stalled.

**Fix.** From its second second on, an attempt probes the source on a connection of its own. Writes get error 1290 once a probe has had no answer for 2 s.

**Test.** `TestFrozenWriteIsRejectedWhileTheSourceHangs`. **Cost.** One connection in a freeze of over a second.
