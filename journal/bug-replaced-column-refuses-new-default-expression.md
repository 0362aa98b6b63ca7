# A new default on a replaced column was refused

Found by an independent model's test of an earlier fix.

The check against replacing an expression's input took the default of ALTER ... SET DEFAULT for the old one, and gave 3766. It now exempts a column that the statement edits, at no cost.

**Test.** `test/repro/regression/replaced_column_refuses_new_default_expression.py`.
