# `migrate wait --timeout` said that no node answered

- **Found by:** An independent model's test.
- **Symptom:** If the timeout expired during a status request, the command reported "no node answered" or a missing leader for a healthy cluster.
- **Cause:** `WaitForLeader` returned the result of the request that its own context had interrupted.
- **Fix:** It returns the error of the last complete request, or else says that the wait has ended. `migrate wait` then names the last phase. All commands that wait for a leader share this.
- **Test:** `TestInterruptedStatusRequestDoesNotBlameTheNodes`. **Cost:** None.
