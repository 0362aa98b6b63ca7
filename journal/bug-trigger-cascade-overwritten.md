# An UPDATE overwrote its trigger's cascade

Found by an independent model's test (`trigger_cascade_overwritten.py`).

**Symptom.** It committed a dangling foreign key; the DELETE form failed with 1105.

**Cause.** A row was read again only after a cascade of the statement's own Writer.

**Fix.** `refreshRow` reads it again whenever a trigger or function may have cascaded, both before the assignments and after the BEFORE triggers. That also covers upserts and REPLACE.

**Test.** row_feedback.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Two more reads of each locked row, in tables that have both a referential action and a trigger or volatile call.
