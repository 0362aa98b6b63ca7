CREATE TABLE t (id INT PRIMARY KEY, a TEXT, b TEXT, n INT, KEY (n), FULLTEXT (a), FULLTEXT ab (a, b)) STATS_AUTO_RECALC = 0
INSERT t VALUES (1, 'don''t stop_me foo-bar 3.14 abc123 the', 'x', 1), (2, '日本語テキスト café aaa😀bbb ½½½', 'kettle', 1), (3, 'Kettle KETTLE the copper ÜBER uber', NULL, 2), (4, '', 'copper kettle', 2), (5, NULL, NULL, 3), (6, 'steel kettle', 'lid', 3), (7, 'kettle lid', '', 3)
SELECT id, MATCH (a) AGAINST ('kettle') AS r, MATCH (b, a) AGAINST ('kettle copper') AS s, MATCH (a) AGAINST (NULL) AS u, MATCH a AGAINST (abs(-123)) AS v FROM t
SELECT id, MATCH (a) AGAINST ('日本語テキスト') AS r, MATCH (a) AGAINST ('bbb ½½½ don stop') AS s, MATCH (a) AGAINST ('uber CAFE') AS u FROM t
-- Without ORDER BY, the most relevant rows come first.
SELECT GROUP_CONCAT(id) AS ids FROM t WHERE MATCH (a, b) AGAINST ('copper lid steel')
SELECT id FROM t WHERE MATCH (a, b) AGAINST ('copper lid steel' IN NATURAL LANGUAGE MODE) LIMIT 1
SELECT id FROM t WHERE MATCH (a, b) AGAINST ('+kettle' IN BOOLEAN MODE) ORDER BY MATCH (a) AGAINST ('copper lid') DESC, id LIMIT 3
SELECT id FROM t WHERE MATCH (a, b) AGAINST ('"copper kettle"' IN BOOLEAN MODE)
SELECT COUNT(*) AS c FROM t WHERE MATCH (a) AGAINST ('kettle')
SELECT id, a FROM t WHERE MATCH (a) AGAINST ('kettle') AND n = 3 AND a LIKE 's%'
SELECT id FROM t WHERE MATCH (a) AGAINST ('kettle') AND id = 3
SELECT id FROM t WHERE MATCH (a) AGAINST ('steel') OR n = 1
SELECT id FROM t WHERE NOT MATCH (a) AGAINST ('kettle')
SELECT id FROM t WHERE MATCH (a) AGAINST ('kettle') >= 0
SELECT id FROM t WHERE MATCH (a) AGAINST ('kettle') < 0.2
SELECT id FROM t WHERE 0.2 < MATCH (a) AGAINST ('kettle')
SELECT id FROM t WHERE MATCH (a) AGAINST ('kettle') AND MATCH (a, b) AGAINST ('lid')
SELECT id, MATCH (a) AGAINST ('kettle') AS r FROM t HAVING r > 0 ORDER BY r DESC, id
SELECT n, COUNT(*) AS c, MAX(MATCH (a) AGAINST ('kettle')) AS r FROM t WHERE MATCH (a, b) AGAINST ('kettle') GROUP BY n
SELECT DISTINCT n FROM t WHERE MATCH (a) AGAINST ('steel')
SELECT MIN(n) AS n FROM t WHERE MATCH (a) AGAINST ('kettle')
SELECT t.id, MATCH (u.a) AGAINST ('kettle') AS r FROM t LEFT JOIN t AS u ON u.id = t.id + 2
SELECT t.id, u.id AS other FROM t LEFT JOIN t AS u ON u.n = t.n AND MATCH (u.a) AGAINST ('kettle')
SELECT t.id, u.id AS other FROM t JOIN t AS u USING (n) WHERE MATCH (t.a) AGAINST ('steel') AND MATCH (u.a) AGAINST ('lid')
SELECT id FROM t WHERE id - 1 IN (SELECT id FROM t WHERE MATCH (a) AGAINST ('copper'))
SELECT id, (SELECT COUNT(*) FROM t AS u WHERE u.n = t.n AND MATCH (u.a) AGAINST ('kettle')) AS c FROM t
SELECT id FROM t WHERE MATCH (a) AGAINST ('steel') UNION ALL SELECT id FROM t WHERE MATCH (a) AGAINST ('copper')
SELECT id FROM t WHERE MATCH (a) AGAINST ((SELECT b FROM t WHERE id = 2))
SELECT id FROM (SELECT id, a AS text FROM t) AS d WHERE MATCH (text) AGAINST ('kettle')
SELECT id FROM t IGNORE INDEX (a) WHERE MATCH (a) AGAINST ('kettle')
SET @query = '+ket* -lid'
SELECT id FROM t WHERE MATCH (a) AGAINST (@query IN BOOLEAN MODE)
CREATE VIEW found AS SELECT id, b, MATCH (a) AGAINST ('kettle' IN BOOLEAN MODE) AS r FROM t WHERE MATCH (a, b) AGAINST ('lid copper')
SELECT * FROM found
CREATE FUNCTION count_matches(query TEXT) RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM t WHERE MATCH (a) AGAINST (query))
SELECT id, count_matches(b) AS c FROM t
SELECT id FROM t WHERE MATCH (a) AGAINST ('kettle') FOR UPDATE
UPDATE t SET n = n + 10 WHERE MATCH (a) AGAINST ('+kettle -lid' IN BOOLEAN MODE)
UPDATE t SET a = 'iron pan' WHERE MATCH (a) AGAINST ('steel')
DELETE FROM t WHERE MATCH (a) AGAINST ('copper')
SELECT id, n FROM t WHERE MATCH (a) AGAINST ('kettle steel copper iron')
ALTER TABLE t RENAME INDEX a TO words, ADD c INT FIRST
SELECT id FROM t WHERE MATCH (a) AGAINST ('kettle iron')
CHECK TABLE t
SELECT MATCH (b) AGAINST ('x') FROM t
SELECT MATCH (a) AGAINST (b) FROM t
SELECT MATCH (a) AGAINST (RAND()) FROM t
SELECT MATCH (t.a, u.b) AGAINST ('kettle') FROM t, t AS u
SELECT id FROM (SELECT * FROM t LIMIT 10) AS d WHERE MATCH (a) AGAINST ('kettle')
SELECT id FROM t IGNORE INDEX (words) WHERE MATCH (a) AGAINST ('kettle' IN BOOLEAN MODE)
SELECT id FROM t WHERE MATCH (a) AGAINST ('name@example.com' IN BOOLEAN MODE)
SELECT id FROM t WHERE MATCH (a) AGAINST (CONCAT(REPEAT('(', 31), 'lid', REPEAT(')', 31)) IN BOOLEAN MODE)
SELECT id FROM t WHERE MATCH (a) AGAINST (CONCAT(REPEAT('(', 40), 'lid', REPEAT(')', 40)) IN BOOLEAN MODE)
SELECT id FROM t WHERE MATCH (a) AGAINST (CONCAT('"', REPEAT('lid ', 129), '"') IN BOOLEAN MODE)
refused: SELECT id FROM t WHERE MATCH (a) AGAINST ('kettle' WITH QUERY EXPANSION)
CREATE TABLE keyless (a VARCHAR(20) COLLATE utf8mb4_bin, FULLTEXT (a))
INSERT keyless VALUES ('Kettle Lid'), ('kettle lid'), ('kettle lid'), ('kettle Lid'), ('The')
SELECT a, MATCH (a) AGAINST ('Kettle The') AS r, MATCH (a) AGAINST ('"kettle lid"') AS s, MATCH (a) AGAINST ('"Kettle Lid"') AS u FROM keyless
SELECT a FROM keyless WHERE MATCH (a) AGAINST ('ket*' IN BOOLEAN MODE)
CREATE TABLE characters (id INT PRIMARY KEY, latin1 TEXT CHARSET latin1, unicode TEXT, FULLTEXT (latin1), FULLTEXT (unicode))
INSERT characters WITH RECURSIVE n AS (SELECT 0 AS i UNION ALL SELECT i + 1 FROM n WHERE i < 255) SELECT i, CONCAT('xxx', CHAR(i USING latin1), 'qqq'), CONCAT('xxx', CONVERT(CHAR(i USING latin1) USING utf8mb4), 'qqq') FROM n
SELECT GROUP_CONCAT(id ORDER BY id) AS ids FROM characters WHERE MATCH (latin1) AGAINST ('qqq')
SELECT GROUP_CONCAT(id ORDER BY id) AS ids FROM characters WHERE MATCH (unicode) AGAINST ('qqq')
CREATE TABLE grams (a TEXT, FULLTEXT (a) WITH PARSER ngram)
refused: SELECT a FROM grams WHERE MATCH (a) AGAINST ('ab')
CREATE TABLE pairs (a INT, b BIGINT UNSIGNED, text TEXT, PRIMARY KEY (a DESC, b), FULLTEXT (text))
INSERT pairs VALUES (-1, 2, 'kettle'), (3, 4, 'kettle kettle'), (5, 6, 'lid')
SELECT b, a FROM pairs WHERE MATCH (text) AGAINST ('kettle') AND a < b
SELECT a, MATCH (text) AGAINST ('kettle') AS r, MATCH (text) AGAINST ('kettle lid') AS s FROM pairs WHERE MATCH (text) AGAINST ('kettle') ORDER BY b
SELECT COUNT(*) AS c FROM keyless WHERE MATCH (a) AGAINST ('kettle')
