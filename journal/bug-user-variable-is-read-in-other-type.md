# A user variable was read in another type than in MySQL (K35)

**Found by** independent models' tests (`user_variable_is_read_in_other_type.py`, and one of a running maximum).

| Case | Cause | Fix |
|---|---|---|
| The variable changes its type after `PREPARE` or the first `CALL` | The first type was kept only for some pairs | It is also kept for a `DECIMAL` that became another number, a `DOUBLE` that became text, and another signedness. Text functions still read the value itself. |
| `@v := GREATEST(IFNULL(@v, 0), n)` of an unset variable compared text | Such a variable was always text | It takes the numeric type of the operands beside it. |
| After `SET @v = NULL`, `@v = name` used the column's collation (a regression of an earlier fix) | NULL and unset were one state | A variable that has only held NULL is a binary string. One that had another value takes the type of its context. |
| `SET @x = @price + 1` gave 30 fractional digits | The variable got the scale of the expression's type | It gets that of the value. |

A strict write gets error 1235 if a `DOUBLE` became text that is no number: MySQL fails or uses the text, depending on the function.
The case of signedness in `TestMySQLContradictsItself` is removed, because the cluster now gives MySQL's first answer.

**What failed.** Keeping a `DECIMAL` that became text stored 0 where MySQL fails, so that pair takes the new type.
Typing every NULL variable by its context changed `(SELECT @v := 0)` in `FROM`, and `SET @v = NULL`. MySQL reads those as text.

**Remaining.** In a matrix of 90 pairs of values and 17 uses, 31 of 1,530 cases differ, and 98 did before. Nearly all have a former NULL, or a `DECIMAL` that became text.
`COALESCE(@v, @w) + 1` of two unset variables is a `DOUBLE`.

**Tests.** The script, `kept_variable_types.txt` and `unset_variable_types.txt`. **Cost.** That refusal.

**A regression** (an independent model's test). After `SET @total = 0.00` and `SET @total = NULL`, the context made the variable an integer, and a running total was rounded.
A NULL variable now keeps the class of its earlier value, or takes that of a typed NULL, as in MySQL. Test: `null_variable_types.txt`.

**A regression of the kept type.** An independent model's test found that `SELECT @v := s, @v` returned 0 for text after `SET @v = 1.5, @v = NULL`. MySQL sends such a result column unconverted.
It now has the assigned text's type, where MySQL declares DECIMAL. The test is in null_variable_types.txt. A DECIMAL variable that is not NULL is unchanged.

**A further attempt, undone.** A former NULL that became a number was read as a binary string, and a `DECIMAL` that became a number's text as a `DECIMAL`. In a matrix of 17 uses, the differences from 8.4 fell from 116 to 16.
With more uses, 14 results that had been right became wrong or failed, among them `LEFT(s, @v)`, `@v | 1` and a strict write. MySQL reads the variable's own value wherever a function wants an integer, whatever its type.
Each such function would have to read `Unconverted`.

**Refusals in writes.** Refusing every former NULL would break each routine that reads a variable before its first assignment. So a write gets error 1235 only for a number beside text in a comparison, for a fraction that MySQL would round to its integer peers, and for a former `DECIMAL` that is ordered as text.
Of 756 updates (36 uses, 21 pairs of values), 152 differed from 8.4, and 101 do. Most of those have a former unset variable that became text, or arithmetic that is a `DOUBLE` on one side only. 141 are refused, instead of 17.

**Conversions replace those refusals,** which also hit `IF(@v = '' ...)`. Only the functions that were refused read the variable in MySQL's type: an unset one in that of its first peer, a former NULL as a binary string, and a former `DECIMAL` as a number.
That avoids the failure of the undone attempt, which changed the type for all functions. Of 768 updates, 85 that 89daf07a got right were refused. Of 888 (the same and five more uses), one is, and it fails in MySQL too.
109 still differ; nearly all fail on one side or with another number, for a text that is no number or beside a date. Test: `retyped_variable_operands.txt`.
