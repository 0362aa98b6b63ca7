# NULL stored the first ENUM label

Found by an independent model's test (`null_stores_first_enum_label.py`).

**Symptom.** Under IGNORE or without strict mode, a NOT NULL ENUM got `'admin'` for NULL.

**Cause.** NULL was replaced with the value for an omitted column.

**Fix.** It is replaced with the error value, which later assignments also read.

**Test.** null_replacement.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.
