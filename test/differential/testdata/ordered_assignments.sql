-- PrestaShop's stock movements and categories.
CREATE TABLE movement (id INT PRIMARY KEY, stock INT, o INT, KEY (stock))
INSERT movement VALUES (1, 1, 5), (2, 1, 6), (3, 1, NULL), (4, 1, 7), (5, 1, 8), (6, 1, NULL), (7, 1, NULL), (8, 1, 9), (9, 2, 1)
SET @g := NULL
SELECT MIN(id) AS first, GROUP_CONCAT(id ORDER BY id) AS ids, MIN(@g := CASE WHEN @g IS NULL THEN id WHEN o IS NULL THEN id ELSE @g END) AS g, CASE WHEN o IS NULL THEN CONCAT('e-', id) ELSE CONCAT('o-', @g) END AS name FROM movement WHERE stock = 1 GROUP BY name ORDER BY first DESC LIMIT 10
SET @g := NULL
SELECT MIN(id) AS first, GROUP_CONCAT(id ORDER BY id) AS ids, MIN(@g := CASE WHEN @g IS NULL THEN id WHEN o IS NULL THEN id ELSE @g END) AS g, CASE WHEN o IS NULL THEN CONCAT('e-', id) ELSE CONCAT('o-', @g) END AS name FROM movement WHERE stock = 1 GROUP BY name ORDER BY first DESC LIMIT 10
SET @g := NULL
SELECT MIN(id) AS first, COUNT(*) AS c, MIN(@g := CASE WHEN @g IS NULL THEN id WHEN o IS NULL THEN id ELSE @g END) AS g, CASE WHEN o IS NULL THEN CONCAT('e-', id) ELSE CONCAT('o-', @g) END AS name FROM movement WHERE stock = 1 GROUP BY name ORDER BY first DESC LIMIT 10
SET @g := NULL
SELECT MIN(id) AS first, GROUP_CONCAT(id ORDER BY id) AS ids, CASE WHEN o IS NULL THEN CONCAT('e-', id) ELSE CONCAT('o-', @g) END AS name, MIN(@g := CASE WHEN @g IS NULL THEN id WHEN o IS NULL THEN id ELSE @g END) AS g FROM movement WHERE stock = 1 GROUP BY name ORDER BY first DESC LIMIT 10
SET @n = 0
SELECT SUM(@n := @n + 1) AS a FROM movement
SELECT @n
SET @n = 0
SELECT MAX(@n := @n + id) AS a, COUNT(*) AS b FROM movement
SELECT @n
SET @n = 0
SELECT AVG(@n := @n + 1) AS a FROM movement WHERE id > 3
SELECT @n
SET @n = 0
SELECT GROUP_CONCAT(@n := @n + 2) AS a FROM movement
SELECT @n
SET @n = 0
refused: SELECT COUNT(DISTINCT @n := @n + 1) AS a FROM movement
SET @n = 0
SELECT MIN(@n := @n + 1) AS a, @n DIV 3 AS b FROM movement GROUP BY b
SELECT @n
SET @n = 0
SELECT MIN(@n := id) AS a FROM movement GROUP BY o
SELECT @n
SET @n = 0
SELECT SUM(@n := o) AS a FROM movement GROUP BY stock HAVING a > 1
SELECT @n
refused: SELECT MIN(@n := @n + 1), MAX(@n := @n + 1) FROM movement
refused: SELECT SUM(@n := @n + 1) FROM movement GROUP BY stock
refused: SELECT SUM(@n := id), @n FROM movement
CREATE TABLE category (id INT PRIMARY KEY, parent INT, KEY (parent))
INSERT category VALUES (1, 0), (2, 1), (3, 7), (4, 2), (5, 0), (6, 5), (7, 2), (8, 3), (9, 7), (10, 9)
SELECT id FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := 1) AS seed WHERE FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id))
SELECT CONCAT(@ids) AS ids
SELECT id FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := 2) AS seed WHERE FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id))
SELECT CONCAT(@ids) AS ids
SELECT id FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := '5') AS seed WHERE FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id))
SELECT CONCAT(@ids) AS ids
SELECT id FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := 7) AS seed WHERE FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id))
SELECT CONCAT(@ids) AS ids
SELECT id FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := 1) AS seed WHERE id <> 7 AND FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id))
SELECT CONCAT(@ids) AS ids
SELECT id, @ids AS path FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := 1) AS seed WHERE FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id))
SELECT CONCAT(@ids) AS ids
SELECT id FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := 1) AS seed WHERE FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id)) ORDER BY id DESC LIMIT 3
SELECT CONCAT(@ids) AS ids
SELECT COUNT(*) AS c FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := 1) AS seed WHERE FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id))
SELECT CONCAT(@ids) AS ids
SELECT id FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := 1) AS seed WHERE FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id)) OR id = 5
SELECT CONCAT(@ids) AS ids
SELECT id FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := 1) AS seed WHERE FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id)) LIMIT 2
SELECT CONCAT(@ids) AS ids
SELECT c.id FROM category AS c JOIN (SELECT id FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := 2) AS seed WHERE FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id))) AS found ON found.id = c.parent
refused: SELECT id FROM (SELECT * FROM category ORDER BY parent, id) AS sorted, (SELECT @ids := 1) AS seed WHERE FIND_IN_SET(parent, @ids) AND LENGTH(@ids := CONCAT(@ids, ',', id)) AND id > 2
