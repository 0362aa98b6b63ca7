# A substring kept its whole source in memory

Found by an independent model's test (`substring_keeps_whole_value_in_memory.py`).

**Symptom.** Buffering `LEFT(body, 10)` or a JSON member took as much memory as the table.

**Cause.** The result aliased its operand, but only its own size was charged.

**Fix.** `Call.Eval` copies a string or JSON result that is less than half of its large operands.

**Siblings.** The rule covers every built-in function.

**Test.** The script, now in test/repro/regression.

**Cost.** One copy of such a result, not measured. No format changes.
