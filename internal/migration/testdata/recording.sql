-- Each statement has one line. No statement changes the result of an earlier SELECT.
CREATE DATABASE shop;
USE shop;

-- Cascades through several levels, generated columns and a table without a key
CREATE TABLE customers (id INT PRIMARY KEY, code VARCHAR(8) UNIQUE, referrer INT, FOREIGN KEY (referrer) REFERENCES customers (id) ON DELETE CASCADE);
CREATE TABLE orders (customer INT, number INT, doubled INT AS (customer * 2), PRIMARY KEY (customer, number), FOREIGN KEY (customer) REFERENCES customers (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE parcels (id INT PRIMARY KEY, customer INT, number INT, label INT AS (customer * 10 + number), KEY (label), FOREIGN KEY (customer, number) REFERENCES orders (customer, number) ON DELETE SET NULL ON UPDATE CASCADE);
CREATE TABLE visits (code VARCHAR(8), FOREIGN KEY (code) REFERENCES customers (code) ON DELETE CASCADE ON UPDATE SET NULL);
INSERT INTO customers VALUES (1, 'a', NULL), (2, 'b', NULL), (3, 'c', 2), (4, 'd', NULL), (5, 'e', NULL);
INSERT INTO orders (customer, number) VALUES (1, 1), (1, 2), (2, 1), (3, 1), (5, 1);
INSERT INTO parcels (id, customer, number) VALUES (1, 1, 1), (2, 1, 2), (3, 3, 1), (4, 5, 1);
INSERT INTO visits VALUES ('a'), ('A'), ('c'), ('d'), ('D');
UPDATE customers SET id = 11 WHERE id = 1;
UPDATE customers SET code = 'dd' WHERE id = 4;
DELETE FROM customers WHERE id = 2;
SET foreign_key_checks = 0;
DELETE FROM customers WHERE id = 5;
SET foreign_key_checks = 1;
SELECT GROUP_CONCAT(id, code ORDER BY id) FROM customers;
SELECT GROUP_CONCAT(CONCAT_WS(' ', customer, number, doubled) ORDER BY customer, number) FROM orders;
SELECT GROUP_CONCAT(CONCAT_WS(' ', id, customer, number, label) ORDER BY id) FROM parcels;
SELECT GROUP_CONCAT(IFNULL(code, '-') ORDER BY HEX(code)) FROM visits;

-- Cascades on keys of other types
CREATE TABLE prices (day DATE, amount DECIMAL(6, 2), tag VARBINARY(4), seen TIMESTAMP(2), span TIME, size ENUM('s', 'l'), flags BIT(4), PRIMARY KEY (day, amount, tag, seen, span, size, flags));
CREATE TABLE quotes LIKE prices;
ALTER TABLE quotes ADD FOREIGN KEY (day, amount, tag, seen, span, size, flags) REFERENCES prices (day, amount, tag, seen, span, size, flags) ON UPDATE CASCADE;
INSERT INTO prices VALUES ('2020-02-29', 1.5, 'x', '2020-01-01 00:00:00.25', '-10:00:00', 's', 5);
INSERT INTO quotes SELECT * FROM prices;
UPDATE prices SET amount = -2.25, size = 'l';
SELECT CONCAT_WS(' ', day, amount, span, size) FROM quotes;

-- XA
CREATE TABLE payments (id INT PRIMARY KEY);
XA START 'committed';
INSERT INTO payments VALUES (1);
XA END 'committed';
XA PREPARE 'committed';
XA START 'undone';
INSERT INTO payments VALUES (2);
XA END 'undone';
XA PREPARE 'undone';
XA ROLLBACK 'undone';
XA COMMIT 'committed';
XA START 'one phase';
INSERT INTO payments VALUES (3);
XA END 'one phase';
XA COMMIT 'one phase' ONE PHASE;
XA START 'pending';
INSERT INTO payments VALUES (4);
XA END 'pending';
XA PREPARE 'pending';
SELECT GROUP_CONCAT(id ORDER BY id) FROM payments;

-- Partial images, in a compressed transaction
CREATE TABLE documents (id INT PRIMARY KEY, body JSON, note TEXT, size INT AS (LENGTH(note)) STORED, initial CHAR(1) AS (LEFT(note, 1)), KEY (initial));
SET binlog_row_image = MINIMAL, binlog_row_value_options = PARTIAL_JSON, binlog_transaction_compression = ON;
BEGIN;
INSERT INTO documents (id, body, note) VALUES (1, JSON_OBJECT('tags', JSON_ARRAY(1, 2), 'text', REPEAT('x', 40)), 'old'), (2, NULL, 'gone');
INSERT INTO documents (id) VALUES (3);
UPDATE documents SET body = JSON_REMOVE(JSON_SET(body, '$.tags[0]', 7), '$.tags[1]'), note = 'newer' WHERE id = 1;
DELETE FROM documents WHERE id = 2;
COMMIT;
SET binlog_row_image = FULL, binlog_row_value_options = '', binlog_transaction_compression = OFF;
SELECT GROUP_CONCAT(CONCAT_WS(' ', id, body, note, size, initial) ORDER BY id) FROM documents;

-- DDL in other character sets and time zones. The clients' bytes are those of UTF-8.
SET NAMES latin1;
CREATE VIEW latin_view AS SELECT 'é' AS letter;
CREATE FUNCTION latin_function() RETURNS TEXT DETERMINISTIC RETURN CONCAT('é', _utf8mb4'é');
SET NAMES swe7;
CREATE TABLE swedish (gr{ns INT, `v}r` CHAR(1) DEFAULT 'a');
SET NAMES utf8mb4;
SELECT CONCAT(letter, latin_function()) FROM latin_view;
SELECT COUNT(`gr{ns`) + COUNT(vår) FROM swedish;
CREATE TABLE arrivals (seen TIMESTAMP);
INSERT INTO arrivals VALUES (FROM_UNIXTIME(1215000000)), (FROM_UNIXTIME(950000000));
SET time_zone = 'Asia/Karachi';
ALTER TABLE arrivals MODIFY seen DATETIME;
SELECT GROUP_CONCAT(seen ORDER BY seen) FROM arrivals;

-- The index of a foreign key is replaced by a later one.
CREATE TABLE refunds (id INT PRIMARY KEY, customer INT, FOREIGN KEY (customer) REFERENCES customers (id));
ALTER TABLE refunds ADD KEY wider (customer, id);
SELECT GROUP_CONCAT(DISTINCT INDEX_NAME ORDER BY INDEX_NAME) FROM information_schema.STATISTICS WHERE TABLE_NAME = 'refunds';

-- A write in statement format invalidates the tables that it may have changed.
CREATE TABLE statement_target (id INT PRIMARY KEY);
CREATE TABLE trigger_target (id INT PRIMARY KEY);
CREATE TRIGGER copy_id AFTER INSERT ON statement_target FOR EACH ROW INSERT INTO trigger_target VALUES (NEW.id);
SET binlog_format = STATEMENT;
XA START 'statement';
INSERT INTO statement_target SELECT id FROM customers;
XA END 'statement';
XA PREPARE 'statement';
XA COMMIT 'statement';
