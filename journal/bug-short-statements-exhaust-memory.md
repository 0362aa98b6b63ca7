# Short statements exhausted memory

Found by an independent model's test (`short_statements_exhaust_memory.py`).

**Symptom.** `JSON_SEARCH`, `REGEXP_REPLACE` and a recursive procedure took gigabytes.

**Cause.** The sum of the paths, the expansion of one match, and the variables of programs were not charged.

**Fix.** Each is charged. An invocation has its own account, because its variables outlive each statement. `JSON_SEARCH` with `'one'` and no path keeps only its first match.

**Siblings.** Parameters are charged like local variables.

**Test.** The script, now in test/repro/regression.

**Cost.** No format changes. Speed was not measured.
