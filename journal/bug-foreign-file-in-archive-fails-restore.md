# A foreign file in the archive failed a restore

**Found by** an independent model's test.

**Showed.** With any other file in `cluster/`, a restore said that several clusters had claimed the archive.

**Cause.** Each name there counted as an owner.

**Fix.** Only `UUID.json` counts.

**Sibling.** The other names were parsed with `Sscanf`, which ignores a further suffix. A partial copy of a lost segment therefore passed the audit. A listed name must now equal the one that its ID gives.

**Test.** `TestForeignObjectsAreIgnored`. **Cost.** None.
