# A cutover could not recognize proxied sessions

**Found by** an independent model's test (`proxy_reads_stale_rows_without_connection_attributes.py`).

**Showed.** A node that missed the cutover kept serving reads from the old source.

**Cause.** The leader finds such sessions by a connection attribute, which that source did not keep.

**Fix.** `proxy --enable` and the cutover refuse a source whose attribute buffer is too small.

**Siblings.** They also refuse a `performance_schema` that has lost threads.

**Test.** The script. **Cost.** Such a source needs a restart before it can use the proxy.
