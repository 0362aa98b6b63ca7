# A binary expression default got error 1300

Found by an independent model's test (`binary-expression-default-gets-1300.py`), as Django sends it.

**Symptom.** `ADD COLUMN b BLOB DEFAULT ('<bytes>')` failed if the bytes were not UTF-8.

**Cause.** The stored expression gave the literal the connection's introducer, which is validated.

**Fix.** It gets `_binary`, also in checks and generated columns.

**Test.** `TestExpressionDefaultMayHaveBinaryData` in internal/sql/engine.

**Cost.** None.
