# JSON beside a placeholder or in a row list matched other rows

**Found by** a lead of an independent model's test, reproduced against MySQL 8.4.

**Showed.** `j = COALESCE(?, j)` with `'{"a": 1}'` missed that object, and `JSON_SET(j, '$.a', IFNULL(?, j->'$.a'))` stored a string. `(id, j) IN ((1, '"x"'), ...)` missed the JSON string `x`, which `'x'` matched.

**Cause.** MySQL derives the type JSON for such a placeholder, and parses it when the call is read as JSON. In a list of several rows it compares the text of a JSON element.

**Fix.** `parseJSONPlaceholders` casts the placeholders inside comparisons and the value arguments of JSON functions. `convertListedJSON` compares texts. `functionChanges` has an entry for the latter, since a source can have it in a generated column.

**What failed.** Casting the placeholder in every such call. `SELECT COALESCE(j->'$.b', ?)` with `'x'` then failed, where MySQL returns the text.

**What remains.** JSON on the left is refused if that row or one in the list is a subquery. A JSON member beside text that is not `utf8mb4` compares in `utf8mb4_bin`, where MySQL uses the text's collation. A binary or numeric parameter beside JSON is not converted as in MySQL.

**Test.** `json_operands.txt`. **Cost.** None.
