CREATE TABLE t (id int primary key, a blob, b int)
ALTER TABLE t ADD c int, MODIFY a blob default (uuid())
ALTER TABLE t ADD c int as (id), CHANGE b d int default (rand())
ALTER TABLE t ADD c int, MODIFY b int default (id + 1)
ALTER TABLE t MODIFY a blob default (uuid())
ALTER TABLE t ADD d int
ALTER TABLE t ADD e int, RENAME COLUMN a TO f
ALTER TABLE t ADD g int, ALTER b SET DEFAULT (rand())
