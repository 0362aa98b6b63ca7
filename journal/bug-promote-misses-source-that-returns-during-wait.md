# A promotion missed a source that returned during its wait

**Found by** an independent model's reading of the code.

**Showed.** The primary restarted while `promote --external-fence` waited for the archive, which can take 30 s. The promotion succeeded beside a writable primary.

**Cause.** The check for a running source preceded the waits.

**Fix.** It runs again after them.

**Test.** `promote_misses_source_that_returns_during_wait.py`. **Cost.** Up to 3 s more for a promotion if the address is silent.
