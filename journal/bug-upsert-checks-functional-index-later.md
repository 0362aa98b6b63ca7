# An upsert with two conflicts updates the other row (open)

**Found by** an independent model's test.

| Form | State |
|---|---|
| A unique functional index that cannot be NULL, such as `LENGTH(email)`, beside a nullable one | **Open, not attempted.** `getIndexRank` takes every expression for nullable. It runs before the expression is bound, so a fix needs that nullability from the binder first. `LOWER` and `CONCAT` are nullable in MySQL too. |
| A `NOT NULL` index from an in-place `ADD UNIQUE` | MySQL checks it last until the table is rebuilt, and then first, as the cluster does. `TestMySQLContradictsItself` shows both. |

**Test.** `open/answers/upsert_checks_functional_index_later.py`.
