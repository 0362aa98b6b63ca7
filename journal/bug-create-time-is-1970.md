# Everything was created in 1970

Found by an independent model's test (`known_wrong_metadata.py`).

**Symptom.** A job that selects old scratch tables by `create_time` also selected new ones.

**Cause.** The catalog had no such time.

**Fix.** Tables, views and stored programs record the time of their statement, also in the stream. A loaded definition has the time of its load, as after the restore of a dump.

**Limits.** Definitions of earlier releases, and those created during a rolling upgrade, still show 1970. `ALTER` changes neither `create_time` nor `last_altered`. The script's other cases change no data, and no fix was tried.

**Test.** `TestDefinitionsKeepTheirCreateTime` in internal/sql/engine.

**Cost.** A field of the catalog, set only with [entry version 8](entry-version-8.md).
