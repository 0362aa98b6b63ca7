CREATE TABLE h (a int primary key) partition by hash (a) partitions 4
CREATE TABLE k (a int, b int) partition by linear key (a,b) partitions 2
CREATE TABLE k2 (a int primary key) partition by key ()
CREATE TABLE r (a int, d date) partition by range (year(d)) (partition p0 values less than (2000), partition p1 values less than (2010) comment 'x', partition pm values less than maxvalue)
CREATE TABLE rc (a int, d date) partition by range columns (d,a) (partition p0 values less than ('2000-01-01',5), partition p1 values less than (maxvalue,maxvalue))
CREATE TABLE l (a int) partition by list (a) (partition p0 values in (1,2,null), partition p1 values in (-3))
CREATE TABLE lc (a int, s char(2)) partition by list columns (a,s) (partition p0 values in ((1,'a'),(2,'b')), partition p1 values in ((3,'c')))
CREATE TABLE sp (a int, b int) partition by range (a) subpartition by hash (b) subpartitions 2 (partition p0 values less than (10), partition p1 values less than (20))
CREATE TABLE sq (a int, b int) partition by range (a) subpartition by key (b) (partition p0 values less than (10) (subpartition s0, subpartition s1))
CREATE TABLE hn (a int) partition by hash (a) (partition x, partition y)
CREATE TABLE td (d date) partition by range (to_days(d)) (partition p0 values less than (to_days('2020-01-01')))
ALTER TABLE td ADD PARTITION (partition p1 values less than (to_days('2021-01-01')))
ALTER TABLE r DROP PARTITION p0
ALTER TABLE r TRUNCATE PARTITION p1
ALTER TABLE r TRUNCATE PARTITION ALL
ALTER TABLE r REORGANIZE PARTITION pm INTO (partition p2 values less than (2020), partition pm values less than (maxvalue))
ALTER TABLE r DROP PARTITION nope
ALTER TABLE r DROP PARTITION p1, p2, pm
ALTER TABLE r DROP d
ALTER TABLE r ADD UNIQUE (a)
ALTER TABLE r ADD PARTITION (partition p9 values less than (3000))
ALTER TABLE r OPTIMIZE PARTITION p1
ALTER TABLE l ADD PARTITION (partition p2 values in (7))
ALTER TABLE l ADD PARTITION (partition p2 values in (8))
ALTER TABLE h ADD PARTITION PARTITIONS 2
ALTER TABLE h COALESCE PARTITION 3
ALTER TABLE h DROP PARTITION p0
ALTER TABLE h REMOVE PARTITIONING
ALTER TABLE h DROP PARTITION p0
ALTER TABLE h ADD b int PARTITION BY RANGE (a) (partition p0 values less than (5))
CREATE TABLE rl LIKE r
CREATE TABLE ki (a int primary key, b int unique) partition by key ()
CREATE TABLE ki (a int, b int, key (a)) partition by key ()
CREATE TABLE ki (a int unique) partition by key ()
CREATE TABLE ki (a int not null unique, b int not null unique) partition by key ()
CREATE TABLE ki (a int not null, b int, unique (b, a), unique (a)) partition by key ()
ALTER TABLE ki ADD UNIQUE (b)
ALTER TABLE ki DROP INDEX a
ALTER TABLE ki MODIFY a int
ALTER TABLE ki RENAME COLUMN a TO c
ALTER TABLE ki ADD d int
ALTER TABLE k2 DROP PRIMARY KEY
CREATE TABLE kj (a int primary key, b int unique)
ALTER TABLE kj partition by key ()
