# A read of verify blocked the source

Found by an independent model's test (`verify_read_blocks_source.py`).

**Symptom.** The source's application waited behind a long read of `migrate verify`.

**Cause.** That of [the load's reads](bug-load-read-blocks-source.md), whose code it shares.

**Fix.** The same. The script passes with it.

**Test.** That of the load's reads.

**Cost.** None measured; no format changes.
