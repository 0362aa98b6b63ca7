# `verify` reported an index that awaited its rebuild

**Found by** an independent model's test.

**Showed.** After an upgrade from `96ea947` during a migration, `verify` called an index on `JSON_VALUE` different. Applications got error 1290 for the equal table, and the cutover was refused.

**Cause.** The comparison computed the expected entries with the present functions. The engine defers the rebuild of such an index until its table is writable, and does not use it meanwhile.

**Fix.** The comparison omits a table's indexes on expressions until the engine has checked them.

**Test.** `verify_reports_index_that_awaits_rebuild.py`.

**Cost.** Until then, `verify` also misses damage in that table's other indexes on expressions.
