# A slow source made a cutover end unrelated transactions (K102)

**Found by** a tester of the drain (`slow_source_ends_unrelated_transaction.py`).

**Showed.** An aborted cutover had ended an idle proxied transaction that blocked nothing.

**Cause.** A lookup of the blockers that timed out counted as a source that cannot show them.

**Fix.** Only a rejection of the query means that. After another failure no transaction is ended, and the lookup has 3 s.

**Still open.** The built-in upstream cannot list blockers.

**Test.** The script. **Cost.** If the lookup fails, the fence may interrupt the waiting write.
