# ENUM and SET labels that MySQL prints inexactly

## Problem

MySQL prints a label's characters beyond U+FFFF as `?`. The preflight refused a table if a row showed the true label, and only warned otherwise.
`verify` masked both sides. A label that was first used after the preflight therefore became `?` at a successful cutover.

## Options

| Option | Result |
|---|---|
| A recursive CTE that stores numbers in the column's type, which needs no privilege | Tried: the column becomes a `VARCHAR` |
| Refuse every label with `?` | Refuses ordinary labels |
| Insert each label's number into a temporary copy of the column | Chosen. It works under `super_read_only`. MySQL 5.7 logs its removal, so there it needs `sql_log_bin = 0` |

The labels and the default replace the printed ones where a definition is read, so the load, a recopy and `verify` share the fix. An account that lacks the privilege now gets an error instead of a warning.

## Siblings

Probed on 5.7.20, 8.0.21 and 8.4.2.

| Text | Result |
|---|---|
| SET labels, utf16 labels, and an ENUM default before 8.4 | Masked too; fixed |
| A cp932 label with two encodings, and a binary label, which 8.0 prints as `x'ff0'` for `FF00` | Read exactly. The catalog keeps labels in UTF-8, so one that does not survive that is refused |
| `RETURNS ENUM(...)` of a function | Masked. The preflight reports a `?` there, and `--exclude` accepts it |
| Generated columns, checks, expression defaults, functional indexes, partition values, views, program bodies | Exact |
| A dump | Has the masked labels, and on 8.4 a default that is none of them. Such a table is copied from the source, as is one with `?` in a default or expression |

## Labels after DDL on a utf16 or utf32 connection

A matrix of 70 streamed definitions, with six connection and five column character sets, differed in 27. There were three causes:

- MySQL converts a label to the connection's character set first. That replaces characters, and decides the bytes of a binary label.
- It pads a hexadecimal label to whole characters.
- `CONVERT TO CHARACTER SET` keeps a label's bytes, so it also corrupts ASCII labels if either side is a wide character set. That is now refused, and from the source the table is copied again.

## Tests

test/load/labels_mysql_test.go.
