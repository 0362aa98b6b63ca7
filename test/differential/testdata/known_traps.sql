-- Cases in which go-mysql-server, as it comes, differs from MySQL.

CREATE TABLE item (id INT PRIMARY KEY AUTO_INCREMENT, code VARCHAR(6), label VARCHAR(6) COLLATE utf8mb4_general_ci, stock INT UNSIGNED, price DECIMAL(8,2), seen TIMESTAMP NULL, made DATETIME, UNIQUE KEY (code))
INSERT INTO item (code, label, stock, price) VALUES ('k', 'box', 3, 2.675)
SELECT price FROM item
SELECT COUNT(*) FROM item WHERE code = 'K'
SELECT COUNT(*) FROM item WHERE label = 'box  '
SELECT _utf8mb4'Straße' COLLATE utf8mb4_0900_ai_ci = 'strasse'
INSERT INTO item (code) VALUES ('K')
INSERT INTO item (code) VALUES ('much too long')
INSERT INTO item (stock) VALUES (-5)
UPDATE item SET stock = stock - 4 WHERE id = 1
SELECT stock FROM item WHERE id = 1
SELECT 9223372036854775806 + 2
SELECT absent FROM item
SELECT * FROM absent
SELEKT 1
CREATE TABLE item (id INT)
SELECT * FROM item WHERE id = 1 FOR SHARE
SELECT id FROM item WHERE id = 1 FOR UPDATE SKIP LOCKED
SELECT id FROM item WHERE id = 1 FOR UPDATE NOWAIT
SELECT id FROM item WHERE id = 1 LOCK IN SHARE MODE
SELECT 2/3, 9/4, 2e0/3, AVG(id) FROM item WHERE id = 1
SELECT id FROM item WHERE id = '1st'
SELECT id FROM item WHERE id = 1.4
UPDATE item SET seen = '2023-07-01 12:00:00', made = '2023-07-01 12:00:00.6' WHERE id = 1
SET time_zone = '-03:00'
SELECT seen, made FROM item WHERE id = 1
UPDATE item SET made = '0000-00-00 00:00:00' WHERE id = 1
UPDATE item SET made = '2023-04-31' WHERE id = 1
UPDATE item SET price = 5/0 WHERE id = 1
SELECT CAST('{"zz":2,"k":3.0,"n":18000000000000000001}' AS JSON)
SELECT JSON_EXTRACT('[9007199254740995]', '$[0]')

CREATE TABLE bin (id INT PRIMARY KEY, tag CHAR(4), amount INT NOT NULL, CHECK (amount > 0))
INSERT INTO bin VALUES (1, 'x  ', 5)
SELECT LENGTH(tag) FROM bin
INSERT INTO bin VALUES (2, 'y', 0)
INSERT INTO bin (id) VALUES (3)
CREATE TABLE hashed (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 3
CREATE TABLE hidden (id INT PRIMARY KEY, secret INT INVISIBLE)
CREATE TABLE functional (id INT PRIMARY KEY, name VARCHAR(9), INDEX ((UPPER(name))))
CREATE TABLE descending (id INT PRIMARY KEY, score INT, INDEX (score DESC))
ALTER TABLE bin ADD COLUMN copy INT, ALGORITHM=INSTANT
CREATE FUNCTION twice(n INT) RETURNS INT DETERMINISTIC RETURN n * 2
SELECT twice(21)
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE
SELECT @@transaction_isolation
START TRANSACTION
COMMIT
START TRANSACTION WITH CONSISTENT SNAPSHOT
COMMIT
refused: XA START 'x'
refused: XA END 'x'
refused: XA ROLLBACK 'x'
SELECT GTID_SUBSET('aaaaaaaa-0000-1111-2222-333333333333:7', 'AAAAAAAA-0000-1111-2222-333333333333:5-9')
SELECT HEX(WEIGHT_STRING('b'))
SELECT code, COUNT(*) FROM item GROUP BY stock
SELECT LEFT(VERSION(), 3)
SELECT COUNT(*) > 0 FROM performance_schema.global_variables
DO 2
UPDATE bin SET amount = amount + 1, copy = amount WHERE id = 1
SELECT amount, copy FROM bin WHERE id = 1
INSERT INTO bin VALUES (1, 'z', 9, 9) AS fresh ON DUPLICATE KEY UPDATE amount = fresh.amount
refused: CHECKSUM TABLE hashed

CREATE TABLE person (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, visits INT, age TINYINT)
INSERT INTO person VALUES (1, 'eve', 2, 30)
UPDATE person SET name = 'EVE' WHERE id = 1
SELECT name FROM person
UPDATE person SET age = 200 WHERE id = 1
UPDATE person SET visits = visits + 2147483646 WHERE id = 1
SELECT visits, age FROM person
