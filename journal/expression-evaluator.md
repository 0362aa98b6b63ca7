# An expression evaluator of our own

## Problem

After a takeover the application's queries must give MySQL's answers. go-mysql-server's expressions differ from MySQL in
overflow, DECIMAL scales, collations, dates and JSON, and do so without an error.

## Options

1. Correct single functions. Types are derived bottom-up by the library's own rules, so a corrected function still gets
   wrongly typed operands.
2. Vitess's evalengine inside the library's plans. From its source: it has no warnings, so strict mode cannot turn them
   into errors; values cross its interface as text; and many functions are missing.
3. Chosen: `sqlvalue` and `builtin`, which enter the plan as injected syntax nodes and through the function provider.
   They use Vitess's decimal, collation and ICU regular expression packages. No stock function runs; one that we lack is
   error 1235.

Two libraries fell short. Vitess's decimal division keeps too few digits for `1/3*3`, and Go's `math` is not correctly
rounded, so its last digit differed from MySQL's; the transcendental functions use double-double arithmetic.

## What the differential suite found

| Stage | Statements | Differences |
|---|---|---|
| First run | 4,000 | 171 |
| Expressions corrected | 60,000 | 78 |
| Warnings compared | 30,000 | 71 |
| Subqueries, parameters and stores corrected | 100,000 | 4 |
| About 35 more kinds from twelve other seeds corrected or refused; an unused seed | 100,000 | 5 |

The last stage brought seeds 1 and 3 to 0, but did not measurably lower the rate of an unused seed: the unused
seeds during it had 1 to 11 differences. Two of its faults were ones that applications would meet. A DECIMAL from CASE was
rounded to its branch's scale before arithmetic, and a repeated `COUNT(*) OVER ()` failed with an internal error.

Warnings of queries were not compared at first, because the client library reports none for a result set. The test
that plants each kind of difference showed it.

More statements from the same grammar found ever rarer conversions. New productions found the faults that applications
would meet:

- `a <> (subquery)` lost its NOT beside another subquery, and `a = (subquery)` accepted several rows.
- EXISTS and IN became joins with DISTINCT, which repeats or loses rows unless the condition is an equality in one type.
- UNION in a recursive common table expression ignored collations.
- The parser dropped the backslash of `\%`.
- `amount + ?` with a string parameter went through DOUBLE. MySQL derives the parameter's type from the other operand.
  The first fix also changed literals, which the plan cache turns into parameters; the two are now told apart.

Several differences were MySQL's own faults. `docs/reference/sql-compatibility.md` lists them, and the grammar avoids them.

Where MySQL's result depends on its internal item classes, we refuse instead of imitating. That is about 1% of the
generated statements, which mix types far more than applications do.

## Lowering the rate of unused seeds

Correcting single findings had not lowered the rate, so the findings were sorted into kinds, and each kind was
enumerated or derived from MySQL's source.

| Kind | Method | Result |
|---|---|---|
| Order of evaluation | `TestOrderOfEvaluation` pairs each failing operand of each function with each NULL one | 672 differences in 6,696 cases, then 0. Functions now declare their order (`builtin/order.go`). |
| Constants that fail before a row is read | A plan collects them, and each execution checks them | A check at bind time would have missed the literals that the plan cache turns into parameters. |
| Conversions of computed operands | Seeds in which every expression has depth 2 | About 6 differences in 42,000 such statements at first, and 27 in the last 5.7 million (800,000 of them ordinary) |
| MySQL contradicts itself | The harness repeats the query row by row, or without the key lookup | Counted apart only if MySQL then gives our rows |

Rejected: evaluating every skipped operand and refusing if one fails. It costs time on each NULL, runs side effects, and
refuses the idiom `IF(condition, value, failing expression)`.

Wrong guesses:

- That MySQL casts a string column that is compared with a date column, so that invalid text is NULL. The source suggests
  it, but the server does so only for `CASE`, `IF`, `MIN` and `MAX`.
- That a time zone offset in a literal has one rule. MySQL applies it in `WHERE column = literal` and ignores it in the
  select list, `IN` and `BETWEEN`.
- That `IN` could always match integers by their bits, as MySQL's scan does. Scans and index lookups then disagreed.

Faults that applications would have met: `<> ANY` acted as `= ANY`; `ROUND(x, -2)` in a cached write kept the scale of
`x`; `UNIX_TIMESTAMP(DATE_FORMAT(NOW(), ...))` was an integer instead of a DECIMAL.

## ALTER TABLE's conversions

`ddl/convert` had parsers of its own. It now calls the assignment of `sqlvalue`. Calling it unchanged gave 178 differences
from ALTER TABLE; the rules in `exception.go` leave 0 in 9,196 conversions, with 1,934 refused.

## Speed

A profile of TPC-H Q1 showed big-integer allocations and rescaling. `sqlvalue/decimal` keeps a 63-bit coefficient and falls
back to Vitess's package. Medians of 5 alternating runs in ms, with ranges, on a heavily loaded machine; all changes were
measured together:

| Query | Main change | Before | After |
|---|---|---|---|
| Q1 | Decimals | 2,884 (2,225-4,282) | 1,033 (736-1,813) |
| `LIKE '%a%b%'` | ASCII weight table | 110 (92-121) | 61 (53-83) |
| Q6 | Decimals, cache of constants | 378 (248-421) | 316 (267-593) |
| `IN` of 500 constants | Clearing only the evaluated arguments | 291 (232-474) | 256 (181-362) |
| Q12 | ASCII comparison | 829 (592-1,041) | 853 (575-1,484) |

Only the first two gains exceed the noise.

## Result

Five reserved seeds of 100,000 statements, run once: 1 difference, 3 contradictions of MySQL, 1.2% refused. Before, an
unused seed had about 5 differences. The one difference was refused afterward, and the seeds were not run again.
