CREATE TABLE p (id int primary key, a int, b varchar(10), u bigint unsigned, unique (a,b), unique (u))
CREATE TABLE c (id int primary key, p int, q int, r varchar(20), foreign key (p) references p (id) on delete cascade on update restrict, constraint named foreign key ix (q,r) references p (a,b) on update set null on delete no action)
ALTER TABLE c ADD s int, ADD FOREIGN KEY fi (s) REFERENCES p (ID) MATCH SIMPLE
ALTER TABLE c ADD INDEX ps (p,s)
ALTER TABLE c DROP INDEX ps
ALTER TABLE c ADD INDEX p2 (p), DROP INDEX ps
ALTER TABLE c DROP FOREIGN KEY c_ibfk_1
ALTER TABLE c ADD CONSTRAINT FOREIGN KEY (p) REFERENCES p (id), ADD CONSTRAINT again FOREIGN KEY (s) REFERENCES p (id)
ALTER TABLE c DROP CONSTRAINT again
ALTER TABLE c DROP FOREIGN KEY nope
ALTER TABLE c DROP CONSTRAINT nope
ALTER TABLE c DROP COLUMN s
ALTER TABLE c MODIFY s bigint
ALTER TABLE c MODIFY q int not null
ALTER TABLE c RENAME COLUMN s TO ss
ALTER TABLE p RENAME COLUMN id TO pid
ALTER TABLE p MODIFY pid bigint
ALTER TABLE p DROP COLUMN a
ALTER TABLE p DROP INDEX a
ALTER TABLE p MODIFY b varchar(30)
RENAME TABLE c TO child, p TO parent
ALTER TABLE child RENAME kid
ALTER TABLE parent RENAME TO p, ADD z int
DROP TABLE p
TRUNCATE p
CREATE TABLE lk LIKE kid
CREATE TABLE e (a int, foreign key (a) references nope (id))
CREATE TABLE e (a int, foreign key (a) references p (nope))
CREATE TABLE e (a int, foreign key (a) references p (z))
CREATE TABLE e (a int, foreign key (a) references p (a))
CREATE TABLE e (a bigint, foreign key (a) references p (u))
CREATE TABLE e (a int, foreign key (a) references p (a,b))
CREATE TABLE e (a int, foreign key (b) references p (pid))
CREATE TABLE e (a int not null, foreign key (a) references p (pid) on delete set null)
CREATE TABLE e (a int, constraint named foreign key (a) references p (pid))
CREATE TABLE inl (a int references p (pid))
CREATE TABLE tree (id int primary key, up int, foreign key (up) references tree (id))
ALTER TABLE tree RENAME COLUMN id TO node, RENAME TO forest
TRUNCATE forest
DROP TABLE forest
CREATE TABLE cover (a int, b int, foreign key (a) references p (pid), primary key (a,b), foreign key (b) references p (pid), foreign key (b) references p (pid))
CREATE DATABASE other
CREATE TABLE other.far (a int, foreign key (a) references test.p (pid))
RENAME TABLE cover TO other.cover
DROP DATABASE other
SET foreign_key_checks = 0
CREATE TABLE early (a int, foreign key (a) references late (id))
CREATE TABLE late (id bigint primary key)
CREATE TABLE late (x int primary key)
CREATE TABLE late (id int primary key)
TRUNCATE late
DROP TABLE late
SET foreign_key_checks = 1
DROP TABLE p, kid
CREATE TABLE k (a int check (a > 0), b int constraint bpos check (b > 0) not enforced, c varchar(9), check (a < b), constraint z check (c in ('x','y')), constraint check (c is not null))
ALTER TABLE k ADD CHECK (b between 1 and 5)
ALTER TABLE k ALTER CHECK bpos ENFORCED, ALTER CONSTRAINT z NOT ENFORCED
ALTER TABLE k DROP CHECK k_chk_1
ALTER TABLE k DROP CHECK nope
ALTER TABLE k DROP a
ALTER TABLE k RENAME COLUMN c TO d
ALTER TABLE k DROP c
ALTER TABLE k ADD CONSTRAINT bpos CHECK (a > 1)
ALTER TABLE k ADD CHECK (nope > 1)
ALTER TABLE k ADD CHECK (a > rand())
ALTER TABLE k ADD CHECK (a + 1)
RENAME TABLE k TO kk
CREATE TABLE k2 LIKE kk
CREATE TABLE e (a int, constraint bpos check (a > 0))
CREATE TABLE e (a int check (b > 0), b int)
CREATE TABLE e (a int auto_increment primary key check (a > 0))
CREATE TABLE owner (id int primary key auto_increment, code varchar(10) unique, note text)
CREATE TABLE owned (id int, code varchar(10), foreign key (id) references owner (id), foreign key (code) references owner (code))
ALTER TABLE owner ALTER note SET DEFAULT NULL
ALTER TABLE owner ALTER id SET DEFAULT NULL
ALTER TABLE owner ALTER id SET DEFAULT (1 + 1)
ALTER TABLE owner ALTER id SET DEFAULT 1
ALTER TABLE owner ADD x int, MODIFY x bigint
ALTER TABLE owner MODIFY id int not null
ALTER TABLE owner MODIFY code varchar(100)
ALTER TABLE owned MODIFY code varchar(10) not null, ALGORITHM=COPY
ALTER TABLE owned MODIFY code varchar(20) not null
ALTER TABLE owner MODIFY code varchar(30), ALGORITHM=COPY
ALTER TABLE owner ALTER note SET DEFAULT (json_array())
ALTER TABLE owner ALTER note SET DEFAULT ('(')
ALTER TABLE owner ALTER note SET DEFAULT ((1))
ALTER TABLE owner ALTER note SET DEFAULT (-1)
ALTER TABLE owner ALTER note SET DEFAULT (NULL)
ALTER TABLE owner ALTER note SET DEFAULT (code)
ALTER TABLE owned DROP FOREIGN KEY owned_ibfk_1, ADD CONSTRAINT owned_ibfk_1 FOREIGN KEY (id) REFERENCES owner (id) ON DELETE CASCADE
ALTER TABLE owned DROP CONSTRAINT owned_ibfk_1, ADD CONSTRAINT OWNED_ibfk_1 FOREIGN KEY (id) REFERENCES owner (id)
CREATE TABLE attachment (id int, body text, title varchar(10), foreign key (id) references owner (id))
ALTER TABLE attachment MODIFY body mediumblob, MODIFY id int not null
ALTER TABLE attachment MODIFY title varbinary(39), MODIFY id int not null
ALTER TABLE attachment MODIFY body blob, MODIFY title varbinary(40), MODIFY id int not null
