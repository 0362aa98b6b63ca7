# A parser of our own for DDL

## Problem

The stream cannot skip a statement, so one DDL statement that does not parse ends a migration. The load
needs every SHOW CREATE TABLE to parse. The plan was to pick the best of three libraries.

## Measurement

The first version of `internal/ddl/testdata` was run on MySQL 8.4.2. The scripts aim at coverage of the
grammar, so the failure rates are higher than typical traffic would give.

| Parser | Accepted statements, of 185 | SHOW CREATE TABLE, of 143 | Examples of what it rejects |
|---|---|---|---|
| TiDB | 163 | 115 | Geometry, INVISIBLE columns, `DEFAULT (a+1)`, triggers, functions |
| Vitess 0.24.4 | 156 | 141 | `DOUBLE PRECISION`, inline CHECK, SERIAL, triggers, functions |
| dolthub/vitess | 145 | 123 | Most partition clauses, `WITH PARSER` |

Django writes `double precision` and inline CHECK in ordinary migrations.

## Options

1. Vitess behind a pass that rewrites tokens. Not built: to move an inline CHECK or to tell a type from a
   column name, the pass has to parse column definitions itself. Vitess also ignores sql_mode.
2. Chosen: recursive descent for DDL only, on the shared lexer. Bodies of views and programs stay text.
   It prints expressions as MySQL does, which SHOW CREATE TABLE needed under any option.

## What comparing with MySQL found

The scripts agreed almost at once. Random ALTER TABLE sequences on filled tables found what reading had not:

- RENAME COLUMN applies before AFTER is resolved. We rejected `RENAME COLUMN a TO b, ADD c int AFTER b`.
- Index parts match columns by name: `DROP a, ADD a ...` keeps the index, with the old length as a prefix.
- With CONVERT TO CHARACTER SET, `MODIFY c text` on a short VARCHAR gives TINYTEXT.
- A number as an ENUM default is an index, while a number converted by ALTER TABLE is a label.
- A generated column could put NULL into a NOT NULL column outside strict mode.

Wrong guess: an index that covers a foreign key can be treated alike after the load and on the source.
SHOW CREATE TABLE does not say that an index is implicit, and that decides the name of the next unnamed
index. We keep the old index, which is harmless for non-unique ones, and refuse the unnamed unique case.

For type changes, every pair of 36 types is compared with ALTER TABLE. Where MySQL's result follows from
the internals of its copy routines, we refuse the value instead of imitating them: 3,255 of 11,130 cases,
mostly values that make no sense in the target type, such as 'a,b' as a BIT.
