# A JSON expression was described as binary

Found by an independent model's test: Perl's driver did not decode `doc->'$.city'`, and stored it doubly encoded.

**Cause.** Every JSON result had the character set 63. MySQL uses that only for a value that it sends straight from a stored or temporary table.

**Fix.** Other JSON results get `character_set_results`. A first attempt went by the column's type, which was wrong for merged views, `UNION`, `DISTINCT` and windows. With `GROUP BY` or a sorted join, MySQL's choice depends on its plan; here it is text.

**Test.** `test/repro/regression/json_expression_is_labeled_binary.py` compares with MySQL. **Cost.** None.
