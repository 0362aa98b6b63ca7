# EXPLAIN lacked the columns of MySQL

Found by an independent model's test.

**Symptom.** `pt-online-schema-change` estimated 0 rows and copied a table in one locking statement.

**Cause.** A plain `EXPLAIN` returned a tree.

**Fix.** It returns MySQL's twelve columns. `FORMAT=TREE` gives the tree.

**Siblings.** Tables of 60,000 to 150,000 rows with integer, composite and text keys were copied in chunks of 1,000.

**Test.** `TestExplainHasTheColumnsOfMySQL`, and the script, now in test/repro/regression.

**Cost.** A program that reads the tree must add `FORMAT=TREE`.
