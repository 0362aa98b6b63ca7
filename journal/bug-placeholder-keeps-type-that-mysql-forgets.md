# A reused statement converted a parameter to a type that MySQL had forgotten

**Found by** an independent model's test.

**Showed.** `UPDATE t SET price = ? WHERE code = ?` with (1, 123) and then (2.50, 'abc') changed every row. After a `DOUBLE`, `id IN (?, ?)` deleted the neighbor of an ID above 2^53.

**Cause.** A wider value for any placeholder makes MySQL resolve the whole statement again. The cluster ignored those that are stored or read as text. An index range for `IN` or `BETWEEN` has the integer's own digits.

**Fix.** `widenClasses` looks at all parameters. A large integer in `IN` or `BETWEEN` of an integer column is not converted.

**What failed.** Forgetting all types at any wider value made 88 of 2,500 generated sequences differ from 8.4, instead of 80. MySQL first converts a text that is wholly a number, which so keeps its class.
A stored placeholder that has had no number takes any value.

**Second fix.** A placeholder that has had no number has the type that `PREPARE` derived from its column or peer (`derivedNumbers`). A number for a text column in `SET`, or one that the derived type cannot hold, resolves the statement again.

**Remaining.** 74 of 7,500 sequences differ; the seed that had 36 has 30. Most have a text that MySQL stores or computes as a `DOUBLE`.
Other rows change after a number for `CAST(? AS CHAR)` (`placeholder_keeps_type_beside_cast.py`), and after a text that is no number for a numeric column.

**Tests.** `earlier_parameter_types.txt`, `repreparation_for_other_number.txt`. **Cost.** None for parameters that keep their types.

**Third fix.** The harm is always one conversion: a text that is no number becomes 0 beside a text column, and matches nearly every row. Outside strict writes it now gets error 1235 if another parameter may have made MySQL resolve the statement again.
`CAST(? AS CHAR)` and `CAST(? AS BINARY)` are predicted instead. Of 1,078 sequences (22 forms of `SET`, 49 pairs of values), 111 changed other rows than 8.4, and 16 do: 3 change more, each with a text such as `'2.5'`, and 13 fewer. 268 are refused, instead of 9.
Refusing after any earlier text was tried first, and refused two transcripts that were right. So the history now records whether every earlier text was a number.

**Fourth fix.** Guessing from classes was replaced by MySQL's own rule (`expression/parameter_resolution.go`): each placeholder has a resolved type, a numeric one converts a text that is wholly a number, and a value that does not fit prepares the statement again.
Where the context's type is unknown, a placeholder has a set of types, and only a comparison whose set has both text and a number is refused.

| Beside 8.4 and 89daf07a | Third fix | Fourth fix |
|---|---|---|
| Of 1,372 sequences (28 forms of `SET`, 49 pairs): other rows change | 38 | 0 |
| Refused, although 89daf07a was right | 143 | 0 |
| Refused, and 89daf07a was wrong | 92 | 0 |

Nine of them store a number's text in a JSON column, where MySQL fails. Of 18,000 executions of random statements with 18 values, none selected other rows, and 16 that 89daf07a got right are refused. Those have a placeholder as a whole select item.
Wrong guesses: `YEAR` and `BIT` convert no text. A blank text is not converted either, but treating it as text beside a number made strict writes fail.
Conditions on a date were left out of that count: outside strict writes, `due > ?` with a value that is no date selects no row, and every row in MySQL, even at the first execution. Test: `repreparation_after_texts.txt`.
