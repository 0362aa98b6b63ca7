-- Expressions that mix types or collations.

CREATE TABLE v (id INT PRIMARY KEY, i INT, bu BIGINT UNSIGNED, y YEAR, mw DECIMAL(30,10), c CHAR(8) COLLATE utf8mb4_general_ci, sl VARCHAR(20) CHARSET latin1, tx TEXT, j JSON)
INSERT INTO v VALUES (1, 3, 7, 2024, -0.0000000005, 'abc', 'abc', '', '{"a": 1}')

-- A DECIMAL from CASE or IF has its branch's digits as text, and all computed digits as a number or in a store.
SELECT IF(id, LEAST(-2.5, -5), bu) AS a, CONCAT(IF(id, 1/i, mw)) AS b, IF(id, 1/i, mw) * 3 AS c, IF(id, IF(id, 1/i, 0), mw) AS d FROM v
SELECT COALESCE(IF(id, 1/i, mw)) AS a, NULLIF(IF(id, 1/i, mw), 0) AS b, IF(id, 1/i, mw) > 0.3333 AS c, JSON_ARRAY(IF(id, 1/i, mw)) AS d FROM v
SELECT SUM(CASE WHEN id THEN 1/i ELSE mw END) AS a, MAX(IF(id, 1/i, mw)) AS b FROM v
SELECT -IF(id, 1/i, mw) AS a, ABS(IF(id, 1/i, mw)) AS b, ROUND(IF(id, 1/i, mw), 6) AS c, CAST(IF(id, 5/i, mw) AS UNSIGNED) AS d FROM v
SELECT IF(id, 1/i, mw) AS a FROM v UNION SELECT 1
SET @third = IF(1, 1/3, 0.000001)
SELECT @third
UPDATE v SET tx = CASE id WHEN 1 THEN LEAST(-2.5, -9223372036854775808, 42) ELSE bu END
SELECT tx FROM v
UPDATE v SET tx = IF(id, 1/i, mw)
SELECT tx FROM v

-- FORMAT evaluates its scale first.
UPDATE v SET tx = FORMAT(TRUNCATE(j, 2), NULL)

-- BETWEEN with a number ignores collations.
SELECT QUOTE(c) NOT BETWEEN i AND CONVERT(-17 USING utf8mb4) AS a FROM v
SELECT QUOTE(c) BETWEEN 'a' AND CONVERT(-17 USING utf8mb4) AS a FROM v

-- MySQL converts a constant to a narrower character set only if it does not depend on the clock.
SELECT IF(id, sl, MONTHNAME('2020-01-01')) AS a FROM v
refused: SELECT IF(id, sl, MONTHNAME(CURDATE())) AS a FROM v

-- Numbers as strings.
SELECT STRCMP('its', i) AS a, CAST(mw AS FLOAT) AS b, CONCAT(CAST(i AS FLOAT)) AS c FROM v
refused: SELECT STRCMP('its', bu) AS a FROM v
refused: SELECT STRCMP(y, '24') AS a FROM v
refused: SELECT BIN(CAST(mw AS FLOAT)) AS a FROM v
CREATE TABLE w (id INT PRIMARY KEY, f FLOAT, x DOUBLE, bi BIGINT, m DECIMAL(5,2), tb TINYBLOB, b BLOB, mb MEDIUMBLOB, lb LONGBLOB, s VARCHAR(40), t VARCHAR(40))
INSERT INTO w VALUES (1, 1.2345678, 4.0500000368550006e-7, -1234567890123, 0, 'a', 'a', 'a', 'a', '', ''), (2, 2, -1.2345678901234567e-100, 1, 1, '', '', '', '', '', '')
SELECT x, CONCAT(x) AS a, CONCAT(f) AS b, BIN(x) AS c FROM w
SELECT CONCAT(x * 1) AS a FROM w WHERE id = 1
refused: SELECT CONCAT(x * 1) AS a FROM w WHERE id = 2
refused: SELECT CONCAT(LEAST(f, bi)) AS a FROM w
SET @tiny = -1.2345678901234567e-100
SELECT @tiny

-- A string column takes the digits that were computed.
UPDATE w SET s = -CURDATE() - m, t = ROUND(1.5e0, 2)
SELECT s, t FROM w
UPDATE w SET s = m - m, t = m + m
SELECT s, t FROM w
UPDATE w SET s = m * 1.5, t = m % 3
SELECT s, t FROM w

-- Types that depend on an argument.
SELECT -DATEDIFF('2024-02-29', CURDATE()) AS a, -DATEDIFF('2024-02-29', '2024-06-15') AS b
SELECT JSON_ARRAY(tb, b, mb, lb) AS a FROM w
refused: SELECT JSON_ARRAY(COALESCE(tb, lb)) AS a FROM w
refused: SELECT NOW(6) < FROM_DAYS(id) AS a FROM w
