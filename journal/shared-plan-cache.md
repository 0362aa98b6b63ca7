# One plan cache for the node

## Problem

The [first cache](plan-cache.md) was per session, because plans had state. At 2,000 connections each session kept 16 plans, so 200 templates ran
five times slower than on MySQL. It counted entries, so long `IN` lists exceeded the memory budget. It chose parameters by token
heuristics, which stopped at the first subquery, and a comment was part of the key.

## Design

One pass of the lexer splits a statement into its shape and its slots: literals, whole `IN` lists and comments. The first statement of a
shape is parsed, and its tree decides which slots become parameters. The text of the others extends the key. Plans are cached by tree,
database and account, with up to 16 variants for settings, parameter types and the planner's assumptions about row counts.

| Question | Choice | Alternative |
|---|---|---|
| Eviction | otter (W-TinyLFU, weighted, reads without a lock) | An LRU list takes one lock for each statement, and statements that never repeat would flush it. Not built. |
| `IN` lists | Round the length up to 1, 2, 3, 4, 6, 8, 12 and so on, and repeat the last value | One list parameter would avoid up to a third of the members, but needs a second implementation of `IN` and of its ranges. Not built. A warning about the last member can repeat. |
| A column named after text with a literal, as in `SELECT (SELECT ... WHERE id = 5)` | Rename the field at each execution | Keeping the literal in the key would miss each time. |
| The type of a NULL parameter | The handle's own earlier type, or any type if the value is only stored | Any cached type, as before, would let another session's `DOUBLE` round `IFNULL(?, 9007199254740993)`. |
| A parameter that the binder refuses, such as text beside a latin1 column in a row comparison | Plan the original text | Typing each string as ASCII or not doubles the variants for each string. |

## Gain of each change

Medians of three alternated runs of 6 s, in statements per second; docs/reference/performance-sql.md has the setup. The middle build has the new parser, binder
and executor with the per-session cache, and also the other changes of main since d233862.

| Workload | d233862 | New pipeline (runs) | With the node's cache | MySQL |
|---|---|---|---|---|
| 500 mixed templates | 5,173 | 11,092 (10,490 to 12,185) | 26,020 | 10,021 |
| 200 point reads | 12,354 | 27,734 (26,095 to 31,951) | 61,858 | 39,263 |
| `IN` lists | 1,339 | 1,908 (1,901 to 1,927) | 4,264 | 4,004 |
| Varying comment | 10,272 | 23,351 (21,488 to 25,039) | 50,473 | 30,189 |
| Subqueries and `WITH` | 6,421 | 14,816 (13,576 to 15,101) | 40,611 | 22,435 |

So the pipeline gains 1.4 to 2.3 times, and the cache 2.2 to 2.7 times more. Peak resident memory under `--memory 1GiB` was 994, 990 and 954 MiB:
runs this short did not reproduce the excess of d233862.

In a profile of the mixed templates, normalizing takes 7% of the processor and finding the plan 7%. `IN` lists spend half of their time in Pebble's
point lookups. The cache's estimate was 21 MB for 12.5 MB in a heap profile. In `BenchmarkTextPointSelect`, on a loaded machine, a hit takes
11 to 14 µs, no cache 30 to 37 µs, and a statement that never repeats 41 µs.

## Checks

`TestCachedStatementsBehaveAsTheirOriginalText` with 150,000 statements of a new seed differed once: a statement with two errors reported 1525
instead of 1267. An overflow error still quotes a parameter where MySQL quotes the literal.

Any schema change invalidates all plans that read tables. `SET`, `CALL` and `SHOW` as text are not cached.
