# Release 96ea947 opened the data of this release

- **Found by:** An independent model's test of the fixes.
- **Symptom:** With the earlier binary put back, a cleanly stopped node started and could lead. It computed keys with its own functions and admitted duplicates, which stayed after it was upgraded again.
- **Cause:** Only log entries had version 11, and such a node applies none of them again. The state still recorded that its keys had been checked.
- **Fix:** The first applied entry of version 11 raises the stored state to version 3, which the earlier release refuses. Snapshots and backups carry that version.
- **Siblings:** A node of 96ea947 with an empty or older directory needs such an entry or snapshot to catch up, and stops there.
- **Test:** `earlier_release_opens_upgraded_data.py`.
- **Cost:** None. The upgrade was already documented as irreversible.
