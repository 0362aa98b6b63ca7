# A step of the clock kept a witness valid (K12)

**Found by** an independent model's reading of the limits.

**Symptom.** A witness's age was the wall-clock time minus its file time. A clock set back revived an expired witness on a node's previous machine. A clock set forward ended the 45 s of `--trust-disk` early. Two copies of one member could then vote.

**Fix.** A file beside the witness records the wall-clock time of the boot, which is the clock minus `CLOCK_BOOTTIME`. It changes only when the clock is set. After a change of over 2 s the witness counts as missing, and its age as zero.
A log that is behind the witness is still detected. A running node refreshes the file each second.

**Test.** `TestSettingTheClockMakesTheIdleDurationUnknown`, with a simulated boot time. No test sets a machine's clock.

**Cost.** One more write to memory each second. A node that is down during a step polls its peers, as after a reboot.

## A resumed memory image has no fix

Let A, B and C be the voters. In one run, A is paused and B dies. In another, A's image is taken at that moment, A and B acknowledge a write while C is cut off, B dies, and the image resumes.
A and C have the same memory, disks and messages in both runs. The clock is no evidence: an image resumes with its own, and a pause may be as long.
The cluster must elect a leader in the first run, since a majority has kept running, so it does in the second. Only the hypervisor knows the difference, through a generation counter that most guests cannot read.
