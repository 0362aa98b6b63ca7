-- Functions, operators and statements that the grammar does not generate.
CREATE TABLE t (id INT PRIMARY KEY, status VARCHAR(10), position INT, comment TEXT, amount DECIMAL(10,2), at TIMESTAMP NULL, j JSON, UNIQUE (position))
INSERT INTO t VALUES (1, 'a', 1, 'x', 1.50, '2024-03-10 07:30:00', '{"tags": ["a", "b"], "n": 1}'), (2, 'A', 2, NULL, 2.25, '2024-11-03 05:30:00', '[1, 2]'), (3, 'b', NULL, 'z', NULL, NULL, NULL)
SELECT PI(), EXP(1), LOG(2, 8), LOG10(1000), LOG(0), SIN(1), COS(1), TAN(1), COT(1), ASIN(0.5), ACOS(2), ATAN(1), ATAN2(1, 2), DEGREES(1), RADIANS(90), MOD(7, -2), POWER(2, 0.5)
SELECT OCT(8), MID('abcdef', 2, 3), POSITION('c' IN 'abc'), OCTET_LENGTH('é'), LCASE('É'), UCASE('ß')
SELECT INET_ATON('10.0.5.9'), INET_NTOA(167773449)
SELECT BIN_TO_UUID(UUID_TO_BIN('6ccd780c-baba-1026-9564-5b8c656024db', 1)), IS_UUID('6ccd780c-baba-1026-9564-5b8c656024db'), LENGTH(UUID()), FROM_BASE64('YWJj'), LENGTH(RANDOM_BYTES(4))
SELECT RAND(1), RAND(7), ISNULL(NULL), CHARSET('a'), COLLATION(CONCAT('a', 1)), COERCIBILITY('a')
SELECT DAYOFMONTH('2024-02-29'), SUBDATE('2024-03-01', 1), FROM_UNIXTIME(86400, '%Y %D %M')
SELECT CAST(UNIX_TIMESTAMP(NOW(3) + INTERVAL 0.5 SECOND) AS SIGNED), FLOOR(UNIX_TIMESTAMP(NOW(3)) * 1000), NOW() + 0, CURDATE() + 0
SELECT CAST('-0' AS DOUBLE), CAST(-0e0 AS DOUBLE), CAST(CAST(1.2345678 AS FLOAT) AS DOUBLE), 1 / 3 * 3, 0.1 + 0.2, 0.1e0 + 0.2e0, 5 DIV 0
SELECT id, 'a' member of (j->'$.tags'), 2 MEMBER OF (j) FROM t
SELECT CASE JSON_EXTRACT(j, '$.n') WHEN 'null' THEN NULL ELSE CAST(JSON_EXTRACT(j, '$.n') AS SIGNED INTEGER) END AS n FROM t
SELECT JSON_PRETTY(j) FROM t
SELECT JSON_SEARCH(j, 'one', 'a') FROM t
SELECT * FROM JSON_TABLE('[1]', '$[*]' COLUMNS (a INT PATH '$')) q
SELECT HEX(AES_ENCRYPT('a', 'b'))
refused: SELECT UNCOMPRESS(COMPRESS('a'))
refused: SELECT ST_Area(POINT(1, 2))
SELECT status, COUNT(*) FROM t GROUP BY status WITH ROLLUP
SELECT @a := 1
SELECT CAST(24 AS YEAR)
SELECT 'a' SOUNDS LIKE 'b'
SELECT status, RANK() OVER (ORDER BY SUM(amount)) FROM t GROUP BY status
SELECT status, ROW_NUMBER() OVER (ORDER BY status) FROM t GROUP BY status
SELECT COUNT(*), ROW_NUMBER() OVER () FROM t
SELECT LOWER(status), RANK() OVER (ORDER BY n) FROM (SELECT status, COUNT(*) AS n FROM t GROUP BY status) q
SELECT missing_function(1)
SELECT ABS()
-- ONLY_FULL_GROUP_BY
SELECT id, comment, COUNT(*) FROM t GROUP BY id
SELECT comment FROM t GROUP BY status
SELECT comment FROM t GROUP BY position
SELECT comment, COUNT(*) FROM t
SELECT comment, COUNT(*) FROM t WHERE id = 1
SELECT COUNT(*), ANY_VALUE(id) > 0 FROM t GROUP BY status
SELECT COUNT(*) FROM t GROUP BY status ORDER BY comment
SELECT id FROM t WHERE COUNT(*) > 1
SELECT SUM(COUNT(*)) FROM t
SELECT id FROM t WHERE ROW_NUMBER() OVER () = 1
SELECT id FROM t HAVING amount > 1
SELECT id, (SELECT SUM(a.amount)) FROM t a GROUP BY id
SELECT id AS amount FROM t GROUP BY id HAVING amount > 1
SELECT -id AS id FROM t ORDER BY id
SELECT -id AS id FROM t ORDER BY id + 0
-- Subqueries
SELECT id FROM t WHERE id = (SELECT id FROM t)
SELECT id FROM t WHERE id <> (SELECT MAX(id) FROM t) AND id IN (SELECT position FROM t)
SELECT id FROM t WHERE (id, status) = (SELECT 1, 'A')
SELECT id FROM t WHERE id IN (SELECT id, status FROM t)
SELECT a.id, q.n FROM t a, LATERAL (SELECT COUNT(*) AS n FROM t b WHERE b.id < a.id) q
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 1000) SELECT COUNT(*) FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 1001) SELECT COUNT(*) FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 5) SELECT * FROM r
WITH RECURSIVE r (s) AS (SELECT 'a' UNION ALL SELECT CONCAT(s, 'b') FROM r WHERE LENGTH(s) < 3) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT a.n, b.n FROM r a JOIN r b ON a.n < b.n
SET cte_max_recursion_depth = 5000
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2000) SELECT COUNT(*) FROM r
refused: VALUES ROW(1, 'a'), ROW(2.5, 'bc')
SELECT * FROM (VALUES ROW(1, 'a'), ROW(2.5, 'bc')) q
TABLE t ORDER BY id LIMIT 1
SELECT * FROM t a NATURAL JOIN t b
-- User variables
SET @i = 1, @m = 1.50, @x = 1e0, @s = 'é', @d = DATE '2024-02-29', @j = CAST('[1]' AS JSON), @b = x'41'
SELECT @i, CONCAT(@m), @x, @i / 3, CONCAT(@m * 2), @s = 'E', @d + INTERVAL 1 DAY, JSON_ARRAY(@j), @missing IS NULL, HEX(@b)
SELECT amount, status INTO @m, @s FROM t WHERE id = 2
SELECT @m, CONCAT(@s, 1)
-- Modes
SET sql_mode = 'PIPES_AS_CONCAT,ANSI_QUOTES,NO_BACKSLASH_ESCAPES,ALLOW_INVALID_DATES'
SELECT "status" || 'x' AS a, 'a\b' AS b, CAST('2023-02-31' AS DATE) AS c, 'a_' LIKE 'a\_' AS d FROM t
SET sql_mode = DEFAULT
SELECT NOT 1 BETWEEN -5 AND 5, 2 + 3 * 4 ^ 1, - 2 ^ 2, 1 < 2 IS TRUE, 'a' 'b' AS s, b'1000001', 0b1000001 AS b, 1.e1, .5
SELECT '\0\b\n\r\t\Z\\\%\_\q' AS a, "a""b", LENGTH('\%') AS b, _latin1 x'e9', _binary 'a' = 'A', 'a' = 'A' COLLATE utf8mb4_bin
SET group_concat_max_len = 4
SELECT GROUP_CONCAT(amount ORDER BY id) FROM t
SET NAMES latin1
SELECT CONVERT(_utf8mb4 x'c3a9' USING utf8mb4) AS a, CHARSET('a') AS b, UPPER(status) AS c FROM t
SET NAMES utf8mb4
SELECT id FROM t ORDER BY id LIMIT 1
SELECT ROW_COUNT(), DATABASE(), LAST_INSERT_ID(5), LAST_INSERT_ID()

-- Cases that the grammar does not reach.
SELECT JSON_SEARCH('{"a b": ["abc", {"k": "abc"}], "é": "abc", "1a": "abc", "a$_1": "abc", "": "abc", "q\\"": "abc"}', 'all', 'abc') AS a
SELECT JSON_SEARCH('["abc", "abc"]', 'all', 'abc', NULL, '$[1]', '$[0]', '$') AS a, JSON_SEARCH('["a%", "ab"]', 'all', 'a|%', '|') AS b
SELECT JSON_PRETTY('{"a": [1, {}, [], {"b": null}], "é": "<x>", "d": 1e300}') AS a
SELECT JSON_MERGE('[1]', '2') AS a
SELECT INTERVAL(5, 1, 2, 3, 4, 5, 5, 7, 8, 9), NOW() + INTERVAL (1 + 1) DAY, NOW() + INTERVAL (SELECT GREATEST(1, 2)) DAY AS a
refused: SELECT INTERVAL(5, 9, 2, 3, 4, 5, 5, 7, 8, 9) AS a
SELECT SOUNDEX('Tymczak') AS a, SOUNDEX('Quadratically') AS b, EXPORT_SET(5, 'Y', 'N') AS c, MAKE_SET(5, 'a', 'b', NULL) AS d
SELECT HEX(AES_ENCRYPT('a', 'k', 'iviviviviviviviv')) AS a
refused: SELECT AES_ENCRYPT('a', 'k', '', 'hkdf') AS a
SELECT NULL IS UNKNOWN, 1 IS NOT UNKNOWN
SELECT CAST('1a' AS BINARY) REGEXP '^1' AS a
SELECT 'a' REGEXP BINARY 'A' AS a
SELECT 'a%' LIKE 'a|%' ESCAPE ?'|' AS a, 'a' LIKE ?'A' COLLATE utf8mb4_bin AS b
CREATE TABLE loose (i INT, t TIME, w VARCHAR(5) CHARSET utf16, l VARCHAR(5) CHARSET latin1)
SELECT i FROM loose WHERE l = 'a'
SELECT i FROM loose WHERE l = '😀'
INSERT INTO loose (i, t, w) VALUES ('1e', '0000-00-01 10:20:30', 0xAAAAA), ('2e+', NULL, 0xA)
SELECT i, t, HEX(w) FROM loose
SELECT JSON_ARRAY(MAX(i = 2), (SELECT i = 2 FROM loose LIMIT 1)) AS a FROM loose
SELECT JSON_ARRAY((SELECT MAX(i) = 2 FROM loose), (SELECT TRUE), (SELECT 1 = 1)) AS a

SELECT '\n1.5' + 0 AS a, CAST('\n15' AS SIGNED) AS b, JSON_TYPE('4294967296') AS c, JSON_TYPE('4294967295') AS d
SELECT FROM_UNIXTIME(999999999999999999.5), FROM_UNIXTIME(1700000000000000000)
SELECT FROM_UNIXTIME('1700000000000000000')
