# A file beside the manifest made a backup unrestorable

**Found by** an independent model's test.

**Symptom.** With `manifest.json.sha256` in its directory, an intact backup was rejected as damaged. It was a regression.

**Cause.** Every name that starts with `manifest.json.` counted as the manifest of a repeated attempt.

**Fix.** Only an attempt's number counts, and an error names the file that was read.

**Test.** `file_beside_manifest_makes_backup_unrestorable.py`.

**Cost.** None.
