# DDL after a failover hides a missing trigger

Found by an independent model's test. Under continuous DDL, a cutover succeeded although only the promoted replica had a trigger.

**Cause.** When DDL interrupted the comparison of definitions, its fallback listed only tables.

**Fix.** The fallback is gone. The full comparison runs during the freeze instead, where the fence stops DDL. A leader that takes over an attempt compares there too.

**Cost.** In those cases the freeze includes one comparison of all definitions.

**Test.** `test/repro/regression/ddl_after_failover_hides_missing_trigger.py`.
