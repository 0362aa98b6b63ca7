# A placeholder was parsed as JSON where MySQL stores its text

**Found by** an independent model's test. It was a regression of [the fix for JSON operands](bug-json-operand-matches-other-rows.md).

**Showed.** `JSON_SET(doc, '$.name', COALESCE(?, doc->'$.name')) WHERE id = ?` failed with 3141 for `'Alice'` and stored a number for `'12345'`, if `id` was unsigned and its parameter signed.

**Cause.** A number that its derived type cannot hold makes MySQL prepare the statement again, with the types of the values. The placeholder is then text.

**Fix.** `LosesJSONTypes` compares each number with the type of its peer or its column in `SET`, and the statement is then bound without the cast. A number with no known type counts as one that does not fit.

**Remaining.** Of 1,300 generated sequences, 82 differ from 8.4, and each of those differed before the regression too. One form is an integer for `ABS(?)`, which MySQL accepts without a new preparation.

**Test.** `json_placeholder_beside_number.txt`. **Cost.** A second cached plan for such a statement.
