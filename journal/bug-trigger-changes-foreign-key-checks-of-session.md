# A trigger's SET foreign_key_checks stayed in the session, whose cascades then deleted children

**Found by** an independent model's test (`trigger_changes_foreign_key_checks_of_session.py`).

**Cause.** A program restored only `sql_mode` and the character sets.

**Fix.** A function or trigger also restores the five switches that MySQL keeps in `option_bits` and that have an effect here. A procedure restores `sql_select_limit`.

**Tests.** The script, and `variables_restored_by_programs.txt`. **Cost.** Ten map lookups for each call.
