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

Several differences were MySQL's own faults. `docs/compatibility.md` lists them, and the grammar avoids them.

Where MySQL's result depends on its internal item classes, we refuse instead of imitating. That is about 1% of the
generated statements, which mix types far more than applications do.
