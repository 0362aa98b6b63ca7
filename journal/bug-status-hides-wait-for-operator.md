# The status hid that the cluster waits for the operator

**Found by** an independent model's test (`status_hides_wait_for_operator.py`).

**Showed.** Beside one empty disk and one reboot, the cluster waits for `member proceed-without`. `status` showed the third node's view, which only waited for a quorum and called the others unreachable.

**Cause.** A node without a leader reported only the peers that did not respond to its poll.

**Fix.** A node that verifies its disk includes what it waits for in its response, and the polling node appends that to its own reason. Earlier releases ignore the field.

**Remaining.** The table of members still calls a node that sends no reports `unreachable`.

**Test.** The script. **Cost.** None.
