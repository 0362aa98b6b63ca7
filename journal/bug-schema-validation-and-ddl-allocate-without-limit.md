# Two statements allocated outside the budget

- **Found by:** An independent model's test.
- **Symptom:** A short `JSON_SCHEMA_VALID`, or a `DROP TABLE` with millions of names, exhausted the node's memory.
- **Cause:** The validator kept an error for each value and subschema. The tokens of DDL were not charged.
- **Fix:** The schema is evaluated below `not`, where the validator stops at a subschema's first error. DDL whose tree would exceed the statements' memory gets error 3170.
- **Siblings:** The check covers all DDL of clients; stored programs were charged already. It does not hold the memory while the statement runs.
- **Tests:** `schema_validation_and_ddl_allocate_without_limit.py`.
- **Cost:** None.
