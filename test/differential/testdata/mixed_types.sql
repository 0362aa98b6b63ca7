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
SELECT IF(id, f, id = 1) AS a, IF(id, id = 1, f) AS b, IF(id, f, STRCMP(s, 'a')) AS c, IF(id, f, TRUE) AS d, COALESCE(f, id = 1) AS e FROM w
refused: SELECT JSON_ARRAY(CAST(b AS BINARY)) AS a FROM w
refused: SELECT NULLIF(UNHEX('C3A9'), RPAD(sl, 3, '')) AS a FROM v

-- A DOUBLE from CASE or IF has its branch's text.
SELECT CONCAT(IF(id = 1, x, 0)) AS a, IF(id, m, x) AS b FROM w WHERE id = 1
refused: SELECT CONCAT(IF(id, m, x)) AS a FROM w
refused: SELECT BIN(IF(id, -9223372036854775808, x)) AS a FROM w

-- Operands that MySQL evaluates late, never, or in spite of a NULL.
SELECT (id, CAST('{' AS JSON)) = (0, 1) AS a, (id, bu - 8) < (2, 1) AS b FROM v
SELECT SUBSTRING_INDEX('a', bu - 8, NULL) AS a, JSON_VALID(bu - 8) AS b FROM v
UPDATE v SET tx = ROUND(sl, NULL)

-- Signs and ranges.
UPDATE v SET y = POW(-2, -1)
SELECT -1 IN (18446744073709551615, 0.001) AS a
SELECT CASE -id WHEN 18446744073709551615 THEN 1 END AS a FROM v
refused: UPDATE w SET x = CAST(CONCAT(id, ' 1') AS DECIMAL(12,3))
CREATE TABLE flags (b BIT(10))
INSERT INTO flags VALUES (-0.4)
SELECT (bu / bu) DIV 1 AS a, (bu / i) DIV 1 AS b FROM v
refused: SELECT CAST(TIME '00:00:00' - INTERVAL 0.2 SECOND AS TIME) AS a

-- Values that MySQL holds in another form than their type says.
SELECT JSON_INSERT('{"a": 1}', '$.a', bu - 8) AS a FROM v
SELECT JSON_INSERT('{"a": 1}', '$.b.c', bu - 8) AS a FROM v
refused: SELECT TIMEDIFF(CONVERT_TZ(DATE '1000-01-01', '+00:00', '+09:30'), NOW(3)) AS a
refused: SELECT CONV(IF(id = 0, 'ss', DATE '2024-02-29'), 16, 10) AS a FROM v
refused: SELECT CONCAT(sl, RPAD(' ', i, 'é')) AS a FROM v
refused: SELECT SPACE(0) IN (NOW(3), c) AS a FROM v
refused: SELECT CONCAT(sl, 'abc' + INTERVAL i MONTH) AS a FROM v
SELECT JSON_INSERT('[]', '$.a', bu - 8) AS a FROM v
SELECT FROM_DAYS(id) AS a, HOUR(CURTIME()) < y AS b, 30 < y AS c FROM v
SELECT NULLIF(NOW(), 'abc') AS a
refused: SELECT FIND_IN_SET('é' COLLATE utf8mb4_general_ci, CONVERT('é' USING latin1)) AS a
refused: SELECT HEX(IF(id, 2.5, x)) AS a FROM w
refused: SELECT SEC_TO_TIME(-1e-7) AS a
SELECT -id IN (18446744073709551615, NULL, 2) AS a FROM v

-- A repeated window function.
SELECT COUNT(*) OVER (), id / COUNT(*) OVER (), COUNT(*) OVER (PARTITION BY m > 0) AS a, COUNT(*) OVER (PARTITION BY m > 0) AS b FROM w

-- Rare pairs of types.
refused: SELECT JSON_ARRAY(COALESCE(y, CAST('a' AS BINARY))) AS a FROM v
refused: SELECT CASE CAST(NOW() AS JSON) WHEN NOW() THEN 1 END AS a
refused: SELECT IF(id = 1, f, s) + 1 AS a FROM w
CREATE TABLE dates (id INT, d DATE)
INSERT INTO dates VALUES (1, '2024-02-29'), (7, NULL)
refused: SELECT d <=> IF(id = 7, 'x', d) AS a FROM dates WHERE id = 7
refused: SELECT IF(id = 7, 'x', d) <=> d AS a FROM dates WHERE id = 7
SELECT d <=> IF(id = 7, '2024-01-01', d) AS a, d <=> IF(id = 7, NULL, '2024-02-29') AS b FROM dates
SELECT FIND_IN_SET('á', 'a') AS a, FIND_IN_SET('á', 'a,b') AS b, FIND_IN_SET(CHAR(97, 1 USING utf8mb4), 'a') AS c
