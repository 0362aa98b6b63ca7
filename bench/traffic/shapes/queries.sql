-- One shape per line. Each execution replaces the names in braces with new random values.
-- Lookups by key
SELECT `users`.* FROM `users` WHERE `users`.`id` = {user} LIMIT 1
SELECT * FROM users WHERE email = 'user{user}@example.com' LIMIT 1
SELECT * FROM users WHERE id = '{user}' AND deleted_at IS NULL ORDER BY id LIMIT 1
SELECT 1 AS one FROM users WHERE email = 'user{user}@example.com' AND id != {user} LIMIT 1
SELECT 1 AS one FROM users WHERE email = BINARY 'user{user}@example.com' LIMIT 1
SELECT EXISTS(SELECT * FROM orders WHERE user_id = {user}) AS `exists`
SELECT * FROM orders WHERE reference = MD5({order})
SELECT o1_0.id, o1_0.created_at, o1_0.status, o1_0.total, o1_0.user_id FROM orders o1_0 WHERE o1_0.id = {order}
/* controller:orders,request:{order} */ SELECT * FROM orders WHERE id = {order}
SELECT * FROM users WHERE id IN ({users})
SELECT * FROM orders WHERE id IN ({orders}) ORDER BY id DESC
SELECT * FROM orders WHERE id IN ({orders}, {orders}, {orders}, {orders}, {orders}, {orders}, {orders}, {orders})
SELECT * FROM products WHERE id IN (7, 300, 41) ORDER BY FIELD(id, 300, 41, 7)
SELECT * FROM products WHERE sku IN ('SKU{product}', 'SKU{product}', 'SKU{product}')
SELECT * FROM product_tags WHERE (product_id, tag_id) IN (({product}, 1), ({product}, 101), ({product}, 201))
SELECT * FROM product_tags WHERE (product_id = {product} AND tag_id = 1) OR (product_id = {product} AND tag_id = 101)
SELECT * FROM users WHERE email = 'user{user}@example.com' OR name = 'name{user}'
SELECT * FROM orders WHERE id = {order} OR user_id = {user}
SELECT * FROM orders WHERE id = {order} + 1
SELECT settings->>'$.theme', JSON_LENGTH(settings) FROM profiles WHERE user_id = {user}
-- Associations
SELECT * FROM orders WHERE user_id = {user}
SELECT * FROM orders WHERE user_id IN ({users})
SELECT * FROM items WHERE order_id IN ({orders}) ORDER BY id
SELECT * FROM orders WHERE user_id = {user} AND user_id IS NOT NULL AND status = 'done'
SELECT * FROM orders WHERE user_id = {hot user} AND status = 'new'
SELECT * FROM orders WHERE user_id = {hot user} AND created_at >= '{day}' AND created_at < '{day}' + INTERVAL 7 DAY
SELECT * FROM comments WHERE subject_type = 'Product' AND subject_id = {product}
SELECT * FROM comments WHERE subject_type = 'Order' AND subject_id IN ({orders})
SELECT id FROM comments WHERE subject_id = {product}
SELECT * FROM comments WHERE (subject_type = 'Order' AND subject_id = {order}) OR (subject_type = 'Product' AND subject_id = {product})
SELECT product_id, meta_key, meta_value FROM product_meta WHERE product_id IN ({products}) ORDER BY id
SELECT meta_value FROM product_meta WHERE product_id = {product} AND meta_key = 'key3'
SELECT * FROM users WHERE account_id = {account} AND deleted_at IS NULL AND is_active = TRUE
SELECT id FROM users WHERE manager_id = {user}
-- Optional filters
SELECT * FROM orders WHERE (5 IS NULL OR id = {order})
SELECT * FROM orders WHERE (NULL IS NULL OR status = NULL) AND (1 IS NULL OR user_id = {user})
SELECT * FROM users WHERE ('x' = '' OR email = 'user{user}@example.com')
SELECT * FROM orders WHERE 1 = 1 AND user_id = {user} AND (0 = 1 OR total > 10)
SELECT * FROM orders WHERE 1 = 0
SELECT * FROM orders o JOIN users u ON u.id = o.user_id WHERE 0 = 1
SELECT * FROM orders WHERE 1 = 0 OR id IN ({orders})
SELECT * FROM orders WHERE id IN (NULL)
SELECT * FROM orders LIMIT 0
SELECT * FROM users WHERE id = COALESCE({user}, id)
SELECT * FROM users WHERE CASE WHEN 1 IS NULL THEN TRUE ELSE id = {user} END
-- Pages
SELECT * FROM orders ORDER BY id DESC LIMIT 25
SELECT * FROM orders ORDER BY id LIMIT 25 OFFSET {account}
SELECT * FROM orders ORDER BY id LIMIT 100000, 25
SELECT * FROM orders ORDER BY created_at DESC LIMIT 25
SELECT * FROM orders ORDER BY created_at DESC, id DESC LIMIT 25 OFFSET 2000
SELECT * FROM orders WHERE id > {order} ORDER BY id LIMIT 1000
SELECT * FROM orders WHERE created_at < '{day}' OR (created_at = '{day}' AND id < {order}) ORDER BY created_at DESC, id DESC LIMIT 20
SELECT * FROM users WHERE (name, id) > ('name{user}', 0) ORDER BY name, id LIMIT 20
SELECT * FROM orders WHERE user_id = {hot user} ORDER BY created_at DESC LIMIT 20
SELECT * FROM orders WHERE user_id = {hot user} ORDER BY id DESC LIMIT 20
SELECT * FROM orders WHERE user_id = {user} ORDER BY id DESC LIMIT 20
SELECT * FROM orders WHERE user_id = {skewed user} ORDER BY id LIMIT 1
SELECT * FROM orders WHERE user_id = {hot user} ORDER BY total DESC, id LIMIT 10
SELECT * FROM orders WHERE user_id IN ({users}) ORDER BY created_at DESC LIMIT 20
SELECT * FROM orders WHERE status = 'new' ORDER BY id LIMIT 10
SELECT * FROM orders WHERE status = 'done' ORDER BY id LIMIT 10
SELECT * FROM orders WHERE status = '{status}' ORDER BY id DESC LIMIT 10
SELECT * FROM orders WHERE status = '{status}' ORDER BY created_at LIMIT 50
SELECT * FROM orders WHERE status IN ('new', 'paid') ORDER BY created_at DESC LIMIT 50
SELECT * FROM orders WHERE status IN ('new', 'paid') ORDER BY created_at LIMIT 50
SELECT * FROM orders WHERE created_at >= '{day}' AND created_at < '{day}' + INTERVAL 1 DAY ORDER BY id LIMIT 20
SELECT * FROM orders WHERE total > 990 ORDER BY id DESC LIMIT 20
SELECT * FROM orders ORDER BY total DESC, id LIMIT 10
SELECT * FROM items WHERE product_id = {hot product} AND id > {order} ORDER BY id LIMIT 100
SELECT * FROM users WHERE account_id = 1 ORDER BY name, id LIMIT 30
SELECT * FROM users WHERE account_id = {account} ORDER BY name, id LIMIT 30
SELECT * FROM users WHERE deleted_at IS NULL ORDER BY id DESC LIMIT 15 OFFSET 30
SELECT * FROM users ORDER BY created_at DESC LIMIT 15
SELECT * FROM products WHERE category_id = {category} ORDER BY price, id LIMIT 24
SELECT * FROM products WHERE category_id = {category} AND price BETWEEN 10 AND 60 AND stock > 0 ORDER BY price DESC, id DESC LIMIT 24
SELECT * FROM products ORDER BY stock = 0, title, id LIMIT 24
SELECT o.* FROM orders o JOIN (SELECT id FROM orders ORDER BY created_at LIMIT 50000, 20) page USING (id)
SELECT SQL_CALC_FOUND_ROWS id FROM products WHERE category_id = {category} ORDER BY id DESC LIMIT 0, 10
SELECT * FROM (SELECT * FROM orders WHERE user_id = {hot user} ORDER BY created_at DESC LIMIT 30) latest ORDER BY id
-- Ranges and searches
SELECT * FROM orders WHERE created_at BETWEEN '{day} 00:00:00' AND '{day} 05:59:59'
SELECT id, total FROM orders WHERE created_at >= DATE_SUB('{day}', INTERVAL 1 DAY) AND created_at < '{day}' AND status <> 'done'
SELECT COUNT(*) FROM orders WHERE DATE(created_at) = '{day}'
SELECT COUNT(*) FROM users WHERE YEAR(created_at) = 2021 AND MONTH(created_at) = 3
SELECT id FROM orders WHERE status NOT IN ('done', 'canceled', 'paid')
SELECT COUNT(*) FROM orders WHERE status <> 'done'
SELECT id, email FROM users WHERE deleted_at IS NOT NULL
SELECT COUNT(*) FROM orders WHERE coupon_id IS NOT NULL
SELECT * FROM users WHERE name LIKE 'name{account}%' ORDER BY name LIMIT 10
SELECT * FROM users WHERE email LIKE 'user{user}%'
SELECT id FROM users WHERE email LIKE CONCAT('user', {user}, '%') ESCAPE '!'
SELECT id FROM users WHERE name LIKE '%e{user}%' OR email LIKE '%r{user}%'
SELECT id FROM users WHERE LOWER(email) = LOWER('User{user}@example.com')
SELECT id FROM products WHERE title LIKE '%abc%' ORDER BY id LIMIT 20
SELECT COUNT(*) FROM orders WHERE note LIKE '%abcd%'
SELECT id FROM products WHERE title REGEXP '^ab[0-9]c'
SELECT COUNT(*) FROM profiles WHERE settings->>'$.theme' = 'theme3'
SELECT user_id FROM profiles WHERE JSON_CONTAINS(settings, '7', '$.groups') ORDER BY user_id LIMIT 20
SELECT COUNT(*) FROM users WHERE FIND_IN_SET(country, 'DE,FR')
-- Queues
SELECT * FROM jobs WHERE state = 'ready' ORDER BY id LIMIT 1
SELECT * FROM jobs WHERE state = 'ready' AND queue = 'queue1' ORDER BY priority, run_at, id LIMIT 5
SELECT * FROM jobs WHERE queue = 'queue2' AND run_at <= '{day}' ORDER BY priority, run_at LIMIT 5
SELECT * FROM jobs WHERE state IN ('ready', 'failed') ORDER BY id LIMIT 100
SELECT id FROM jobs WHERE state = 'done' AND id > {user} ORDER BY id LIMIT 500
SELECT state, COUNT(*) FROM jobs GROUP BY state
SELECT queue, MIN(run_at) FROM jobs WHERE state = 'ready' GROUP BY queue
SELECT DISTINCT queue FROM jobs
SELECT queue, priority, MAX(run_at) FROM jobs GROUP BY queue, priority
-- Aggregates
SELECT COUNT(*) FROM orders
SELECT COUNT(*) AS aggregate FROM users WHERE deleted_at IS NULL
SELECT COUNT(id) FROM orders WHERE user_id = {hot user}
SELECT COUNT(*) FROM orders WHERE user_id = {user}
SELECT COUNT(*) FROM orders WHERE status = 'new'
SELECT COUNT(*) FROM orders WHERE status = 'done'
SELECT COUNT(*) FROM (SELECT 1 AS one FROM orders WHERE status = 'done' LIMIT 1000) subquery_for_count
SELECT COUNT(*) FROM (SELECT * FROM orders WHERE user_id = {hot user} ORDER BY total) anon_1
SELECT COUNT(*) FROM (SELECT DISTINCT user_id FROM orders WHERE status = 'paid') subquery
SELECT COUNT(DISTINCT status) FROM orders
SELECT COUNT(DISTINCT user_id) FROM orders WHERE created_at >= '{day}' AND created_at < '{day}' + INTERVAL 7 DAY
SELECT MIN(id), MAX(id) FROM orders
SELECT COALESCE(MAX(id), 0) + 1 FROM items
SELECT MAX(created_at) FROM orders WHERE user_id = {hot user}
SELECT MAX(id) FROM orders WHERE user_id = {user}
SELECT MIN(id) FROM orders WHERE status = 'new'
SELECT MIN(id) FROM orders WHERE created_at >= '{day}'
SELECT SUM(total), AVG(total), MIN(total), MAX(total) FROM orders WHERE user_id = {hot user}
SELECT SUM(quantity * price) FROM items WHERE order_id = {order}
SELECT SUM(quantity * price) FROM items
SELECT status, COUNT(*) FROM orders GROUP BY status
SELECT status, COUNT(*), SUM(total) FROM orders WHERE user_id = {hot user} GROUP BY status
SELECT user_id, COUNT(*) FROM orders WHERE user_id IN ({users}) GROUP BY user_id
SELECT user_id, MAX(created_at) FROM orders WHERE user_id IN ({users}, 1, 2) GROUP BY user_id
SELECT user_id, COUNT(*) AS n FROM orders GROUP BY user_id ORDER BY n DESC, user_id LIMIT 10
SELECT user_id, COUNT(*) FROM comments GROUP BY user_id HAVING COUNT(*) > 500
SELECT user_id, SUM(total) FROM orders WHERE user_id > {user} GROUP BY user_id ORDER BY user_id LIMIT 20
SELECT DATE(created_at) AS day, COUNT(*), SUM(total) FROM orders WHERE created_at >= '{day}' AND created_at < '{day}' + INTERVAL 30 DAY GROUP BY day ORDER BY day
SELECT DATE_FORMAT(created_at, '%Y-%m') AS month, COUNT(*) FROM users GROUP BY month
SELECT SUM(CASE WHEN status = 'done' THEN total ELSE 0 END), SUM(status = 'canceled') FROM orders WHERE created_at >= '{day}' AND created_at < '{day}' + INTERVAL 2 DAY
SELECT country, is_active, COUNT(*) FROM users GROUP BY country, is_active WITH ROLLUP
SELECT DISTINCT country FROM users ORDER BY country
SELECT DISTINCT status FROM orders
SELECT DISTINCT meta_key FROM product_meta WHERE product_id < 2000
SELECT name, COUNT(*) FROM users GROUP BY name HAVING COUNT(*) > 1
SELECT category_id, MIN(price), MAX(price) FROM products GROUP BY category_id
SELECT FLOOR(price / 10) AS bucket, COUNT(*) FROM products GROUP BY 1 ORDER BY 1
SELECT rating, COUNT(*) FROM comments WHERE subject_type = 'Product' AND subject_id = {hot product} GROUP BY rating
SELECT order_id, GROUP_CONCAT(product_id ORDER BY id) FROM items WHERE order_id IN ({orders}) GROUP BY order_id
SELECT JSON_LENGTH(JSON_ARRAYAGG(JSON_OBJECT('id', id, 'total', total))) FROM orders WHERE user_id = {user}
-- Joins
SELECT o.*, u.email FROM orders o INNER JOIN users u ON u.id = o.user_id WHERE o.id = {order}
SELECT o.* FROM orders o INNER JOIN users u ON u.id = o.user_id WHERE u.email = 'user{user}@example.com'
SELECT * FROM users u LEFT JOIN profiles p ON p.user_id = u.id LEFT JOIN accounts a ON a.id = u.account_id WHERE u.id = {user}
SELECT * FROM orders o LEFT JOIN items i ON i.order_id = o.id LEFT JOIN products p ON p.id = i.product_id WHERE o.id = {order}
SELECT i.id, c.name, a.name FROM accounts a, users u, orders o, items i, products p, categories c WHERE a.id = u.account_id AND u.id = o.user_id AND o.id = i.order_id AND p.id = i.product_id AND c.id = p.category_id AND u.id = {user}
SELECT o.id, u.name FROM orders o JOIN users u ON u.id = o.user_id ORDER BY o.created_at DESC LIMIT 25
SELECT o.id, u.name FROM orders o LEFT JOIN users u ON u.id = o.user_id ORDER BY o.id DESC LIMIT 25 OFFSET 500
SELECT o.id FROM orders o JOIN users u ON u.id = o.user_id WHERE u.account_id = {account} ORDER BY o.id DESC LIMIT 20
SELECT o.id FROM orders o JOIN users u ON u.id = o.user_id WHERE u.account_id = 1 ORDER BY o.id DESC LIMIT 20
SELECT o.id FROM orders o JOIN users u ON u.id = o.user_id WHERE u.country = 'FR' AND o.status = 'new' ORDER BY o.created_at LIMIT 20
SELECT COUNT(*) FROM orders o JOIN users u ON u.id = o.user_id WHERE u.account_id = {account}
SELECT COUNT(DISTINCT u.id) FROM users u LEFT JOIN orders o ON o.user_id = u.id WHERE u.account_id = {account}
SELECT COUNT(*) FROM users u LEFT JOIN profiles p ON p.user_id = u.id
SELECT DISTINCT u.* FROM users u JOIN orders o ON o.user_id = u.id WHERE o.status = 'new' ORDER BY u.id LIMIT 20
SELECT DISTINCT u.id FROM users u LEFT JOIN orders o ON o.user_id = u.id WHERE u.id > {user} ORDER BY u.id LIMIT 20
SELECT u.id, COUNT(o.id) FROM users u LEFT JOIN orders o ON o.user_id = u.id WHERE u.account_id = {account} GROUP BY u.id
SELECT u.*, COUNT(o.id) FROM users u LEFT JOIN orders o ON o.user_id = u.id GROUP BY u.id ORDER BY u.id DESC LIMIT 20
SELECT u.id FROM users u LEFT JOIN comments c ON c.user_id = u.id WHERE c.id IS NULL AND u.account_id = {account}
SELECT COUNT(*) FROM users u LEFT JOIN orders o ON o.user_id = u.id WHERE o.id IS NULL
SELECT u.id, o.id FROM users u LEFT JOIN orders o ON o.user_id = u.id AND o.status = 'canceled' WHERE u.id IN ({users})
SELECT u.id, o.id FROM users u LEFT JOIN orders o ON o.user_id = u.id WHERE o.reference = MD5({order})
SELECT u.id, o.id FROM orders o RIGHT JOIN users u ON o.user_id = u.id WHERE u.id = {user}
SELECT u.name, m.name FROM users u LEFT JOIN users m ON m.id = u.manager_id WHERE u.account_id = {account}
SELECT t.*, pt.product_id AS pivot_product_id FROM tags t JOIN product_tags pt ON pt.tag_id = t.id WHERE pt.product_id IN ({products})
SELECT p.* FROM products p JOIN product_tags pt ON pt.product_id = p.id JOIN tags t ON t.id = pt.tag_id WHERE t.name = 'tag{category}' ORDER BY p.id DESC LIMIT 20
SELECT p.id, t.name FROM products p LEFT JOIN (product_tags pt JOIN tags t ON t.id = pt.tag_id) ON pt.product_id = p.id WHERE p.id IN ({products})
SELECT product_id FROM product_tags WHERE tag_id IN (2, 105) GROUP BY product_id HAVING COUNT(DISTINCT tag_id) = 2
SELECT t.name, COUNT(*) AS n FROM tags t JOIN product_tags pt ON pt.tag_id = t.id GROUP BY t.id ORDER BY n DESC, t.id LIMIT 20
SELECT p.id FROM products p JOIN product_meta m ON m.product_id = p.id WHERE m.meta_key = 'key2' AND m.meta_value = '17' GROUP BY p.id ORDER BY p.id DESC LIMIT 10
SELECT p.id, a.meta_value, b.meta_value FROM products p JOIN product_meta a ON a.product_id = p.id AND a.meta_key = 'key1' LEFT JOIN product_meta b ON b.product_id = p.id AND b.meta_key = 'key5' WHERE p.category_id = {category}
SELECT p.id FROM products p JOIN product_meta m ON m.product_id = p.id WHERE m.meta_key = 'key4' ORDER BY m.meta_value + 0 DESC, p.id LIMIT 10
SELECT b.product_id, COUNT(*) AS n FROM items a JOIN items b ON b.order_id = a.order_id AND b.product_id <> a.product_id WHERE a.product_id = {product} GROUP BY b.product_id ORDER BY n DESC, 1 LIMIT 5
SELECT p.title, SUM(i.quantity) AS sold FROM orders o JOIN items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id WHERE o.created_at >= '{day}' AND o.created_at < '{day}' + INTERVAL 3 DAY GROUP BY p.id ORDER BY sold DESC, p.id LIMIT 10
SELECT u.country, SUM(o.total) FROM orders o JOIN users u ON u.id = o.user_id WHERE o.status = 'paid' GROUP BY u.country
SELECT p.category_id, SUM(i.quantity) FROM items i JOIN products p ON p.id = i.product_id WHERE i.id <= 500000 GROUP BY p.category_id
SELECT a.plan, COUNT(*) FROM accounts a JOIN users u ON u.account_id = a.id GROUP BY a.plan
SELECT o.id FROM orders o LEFT JOIN orders later ON later.user_id = o.user_id AND later.created_at > o.created_at WHERE later.id IS NULL AND o.user_id = {user}
SELECT c.id, p.title FROM comments c JOIN products p ON p.id = c.subject_id AND c.subject_type = 'Product' WHERE c.user_id = {user}
SELECT u.id, o.id FROM (SELECT * FROM users WHERE id > {user} ORDER BY id LIMIT 10) u LEFT JOIN orders o ON o.user_id = u.id
SELECT u.id, latest.id FROM users u, LATERAL (SELECT id FROM orders WHERE user_id = u.id ORDER BY created_at DESC LIMIT 3) latest WHERE u.account_id = {account}
SELECT p.user_id, g.id FROM profiles p, JSON_TABLE(p.settings, '$.groups[*]' COLUMNS (id INT PATH '$')) g WHERE p.user_id IN ({users})
SELECT o.id, c.id FROM users u JOIN orders o ON o.user_id = u.id JOIN comments c ON c.user_id = u.id WHERE o.user_id = {user}
-- Subqueries
SELECT * FROM orders WHERE user_id IN (SELECT id FROM users WHERE account_id = {account})
SELECT * FROM orders WHERE id IN (SELECT order_id FROM items WHERE product_id = {product}) ORDER BY id DESC LIMIT 20
SELECT * FROM orders WHERE id IN (SELECT order_id FROM items WHERE product_id = {hot product}) ORDER BY id DESC LIMIT 20
SELECT * FROM orders o WHERE EXISTS (SELECT 1 FROM items i WHERE i.order_id = o.id AND i.product_id = {product}) ORDER BY id DESC LIMIT 20
SELECT * FROM users WHERE EXISTS (SELECT * FROM orders WHERE users.id = orders.user_id AND status = 'new') ORDER BY id LIMIT 15
SELECT id FROM users u WHERE EXISTS (SELECT 1 AS a FROM comments c WHERE c.user_id = u.id LIMIT 1) AND account_id = {account}
SELECT id FROM users u WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.user_id = u.id AND o.created_at > '{day}') AND account_id = {account}
SELECT id FROM users WHERE account_id = {account} AND id NOT IN (SELECT user_id FROM comments)
SELECT COUNT(*) FROM products WHERE id NOT IN (SELECT product_id FROM items)
SELECT id FROM users u WHERE account_id = {account} AND (is_active = 0 OR EXISTS (SELECT 1 FROM orders WHERE user_id = u.id AND total > 900))
SELECT id FROM users WHERE account_id = {account} AND (country = 'FR' OR id IN (SELECT user_id FROM comments WHERE rating = 5))
SELECT * FROM items WHERE order_id IN (SELECT id FROM orders WHERE user_id IN (SELECT id FROM users WHERE email = 'user{user}@example.com'))
SELECT id FROM users u WHERE EXISTS (SELECT * FROM orders o WHERE o.user_id = u.id AND EXISTS (SELECT * FROM items i WHERE i.order_id = o.id AND i.product_id = {product}))
SELECT u.*, (SELECT COUNT(*) FROM orders WHERE user_id = u.id) AS orders_count FROM users u ORDER BY id DESC LIMIT 15
SELECT id, (SELECT COUNT(*) FROM comments WHERE user_id = u.id) AS n FROM users u WHERE account_id = {account} ORDER BY n DESC, id LIMIT 5
SELECT id, (SELECT SUM(quantity) FROM items WHERE product_id = p.id) FROM products p WHERE id > 1000 ORDER BY title LIMIT 10
SELECT id, (SELECT total FROM orders WHERE user_id = u.id ORDER BY created_at DESC LIMIT 1) FROM users u WHERE id IN ({users})
SELECT id, (SELECT id FROM orders WHERE user_id = u.id ORDER BY id DESC LIMIT 1) FROM users u WHERE id IN ({users})
SELECT id FROM users u WHERE account_id = {account} AND (SELECT COUNT(*) FROM orders WHERE user_id = u.id) >= 10
SELECT * FROM orders WHERE id = (SELECT MAX(id) FROM orders)
SELECT * FROM orders WHERE user_id = (SELECT id FROM users WHERE email = 'user{user}@example.com')
SELECT * FROM orders WHERE id IN (SELECT MAX(id) FROM orders WHERE user_id IN ({users}) GROUP BY user_id)
SELECT * FROM orders WHERE (user_id, created_at) IN (SELECT user_id, MAX(created_at) FROM orders WHERE user_id IN ({users}) GROUP BY user_id)
SELECT u.id, o.total FROM users u JOIN orders o ON o.id = (SELECT MAX(id) FROM orders WHERE user_id = u.id) WHERE u.id IN ({users})
SELECT COUNT(*) FROM products WHERE price > (SELECT AVG(price) FROM products)
SELECT id FROM products p WHERE category_id = {category} AND price = (SELECT MIN(price) FROM products WHERE category_id = p.category_id)
SELECT (SELECT COUNT(*) FROM orders WHERE user_id = {user}), (SELECT COUNT(*) FROM comments WHERE user_id = {user})
SELECT COUNT(*) FROM orders WHERE created_at > (SELECT MAX(created_at) FROM orders) - INTERVAL 1 DAY
-- Views, common table expressions, unions and windows
SELECT * FROM active_users WHERE email = 'user{user}@example.com'
SELECT o.id, u.name FROM orders o JOIN active_users u ON u.id = o.user_id WHERE o.id IN ({orders})
SELECT * FROM order_details WHERE user_id = {user}
SELECT * FROM order_details WHERE id > {order} ORDER BY id LIMIT 20
SELECT * FROM user_totals WHERE user_id = {user}
SELECT u.email, t.n FROM users u JOIN (SELECT user_id, COUNT(*) AS n FROM comments GROUP BY user_id) t ON t.user_id = u.id WHERE u.account_id = {account}
SELECT * FROM ranked_orders WHERE user_id = {user} AND position <= 3
SELECT * FROM activities WHERE user_id = {user} ORDER BY kind, id DESC LIMIT 20
SELECT id FROM orders WHERE user_id = {user} UNION SELECT order_id FROM items WHERE product_id = {product}
(SELECT id FROM orders ORDER BY id DESC LIMIT 10) UNION ALL (SELECT id FROM comments ORDER BY id DESC LIMIT 10) ORDER BY id LIMIT 15
SELECT user_id FROM orders WHERE status = 'new' INTERSECT SELECT id FROM users WHERE account_id = 1
WITH recent AS (SELECT * FROM orders WHERE user_id = {user}) SELECT r.id, SUM(i.quantity) FROM recent r JOIN items i ON i.order_id = r.id GROUP BY r.id
WITH spending AS (SELECT user_id, SUM(total) AS spent FROM orders WHERE status = 'paid' GROUP BY user_id) SELECT COUNT(*) FROM spending WHERE spent > (SELECT AVG(spent) FROM spending)
WITH RECURSIVE tree AS (SELECT id FROM categories WHERE id = 5 UNION ALL SELECT c.id FROM categories c JOIN tree t ON c.parent_id = t.id) SELECT COUNT(*) FROM products WHERE category_id IN (SELECT id FROM tree)
WITH RECURSIVE chain AS (SELECT id, manager_id FROM users WHERE id = {user} UNION ALL SELECT u.id, u.manager_id FROM users u JOIN chain c ON u.id = c.manager_id) SELECT * FROM chain
WITH RECURSIVE days AS (SELECT DATE('{day}') AS day, 1 AS n UNION ALL SELECT day + INTERVAL 1 DAY, n + 1 FROM days WHERE n < 7) SELECT day, (SELECT COUNT(*) FROM orders WHERE user_id = 1 AND created_at >= day AND created_at < day + INTERVAL 1 DAY) FROM days
SELECT * FROM (SELECT o.*, ROW_NUMBER() OVER (PARTITION BY user_id ORDER BY created_at DESC) AS position FROM orders o WHERE user_id IN ({users})) ranked WHERE position <= 2
SELECT id, SUM(total) OVER (ORDER BY id), LAG(total) OVER (ORDER BY id) FROM orders WHERE user_id = {hot user}
SELECT id, COUNT(*) OVER () FROM products WHERE category_id = {category} ORDER BY id LIMIT 20
SELECT * FROM (SELECT id, RANK() OVER (PARTITION BY category_id ORDER BY price DESC) AS position FROM products) ranked WHERE position = 1
SELECT country, COUNT(*), COUNT(*) / SUM(COUNT(*)) OVER () FROM users GROUP BY country
-- Prisma, Sequelize and TypeORM
SELECT o.id, o.total FROM orders o WHERE o.user_id = {hot user} AND o.id >= (SELECT c.id FROM orders c WHERE (c.id) = ({order})) ORDER BY o.id ASC LIMIT 20 OFFSET 1
SELECT u.id, u.email FROM users u LEFT JOIN (SELECT user_id, COUNT(*) AS orderby_aggregator FROM comments WHERE 1=1 GROUP BY user_id) a ON u.id = a.user_id WHERE u.account_id = {account} ORDER BY COALESCE(a.orderby_aggregator, 0) DESC, u.id LIMIT 10
SELECT u.id FROM users u WHERE u.account_id = {account} AND (u.id) NOT IN (SELECT t1.user_id FROM orders t1 WHERE (NOT t1.status = 'done') AND t1.user_id IS NOT NULL)
SELECT o.id FROM orders o LEFT JOIN users j1 ON (j1.id) = (o.user_id) WHERE (j1.email = 'user{user}@example.com' AND (j1.id IS NOT NULL)) ORDER BY o.id LIMIT 18446744073709551615 OFFSET 0
SELECT u.*, o.id FROM (SELECT id, email FROM users u WHERE account_id = {account} AND (SELECT user_id FROM orders o WHERE o.status = 'canceled' AND o.user_id = u.id LIMIT 1) IS NOT NULL ORDER BY id LIMIT 10) u JOIN orders o ON u.id = o.user_id AND o.status = 'canceled'
SELECT DISTINCT distinctAlias.u_id AS ids_u_id FROM (SELECT u.id AS u_id, u.email AS u_email, o.id AS o_id, o.note AS o_note FROM users u LEFT JOIN orders o ON o.user_id = u.id WHERE u.account_id = {account}) distinctAlias ORDER BY u_id ASC LIMIT 10
SELECT DISTINCT distinctAlias.o_id FROM (SELECT o.id AS o_id, u.name AS u_name FROM orders o LEFT JOIN users u ON u.id = o.user_id AND u.deleted_at IS NULL) distinctAlias ORDER BY o_id DESC LIMIT 25
SELECT 1 AS row_exists FROM (SELECT 1 AS dummy_column) dummy_table WHERE EXISTS (SELECT 1 FROM items i WHERE i.product_id = {product} AND i.quantity > 4) LIMIT 1
-- Entity Framework, Hibernate, jOOQ and Drizzle
SELECT t.id, t0.id, t0.item_id FROM (SELECT id FROM users WHERE email = 'user{user}@example.com' LIMIT 2) t LEFT JOIN (SELECT o.id, o.user_id, i.id AS item_id FROM orders o LEFT JOIN items i ON o.id = i.order_id) t0 ON t.id = t0.user_id ORDER BY t.id, t0.id
SELECT u.id, t.id FROM users u LEFT JOIN LATERAL (SELECT c.id FROM comments c WHERE u.id = c.user_id AND (c.rating <> 1 OR c.rating IS NULL) ORDER BY c.id DESC LIMIT 2) t ON TRUE WHERE u.id IN ({users})
SELECT p.id, p.sku FROM products p WHERE p.id IN (SELECT j.value FROM JSON_TABLE('[{products}]', '$[*]' COLUMNS (`key` FOR ORDINALITY, value INT PATH '$[0]')) j)
SELECT CASE WHEN NOT EXISTS (SELECT 1 FROM items i WHERE i.order_id = {order} AND i.quantity <= 0) THEN TRUE ELSE FALSE END
SELECT u.id FROM users u WHERE ('name{user}' LIKE '') OR (u.name LIKE CONCAT('name1234', '%') AND LEFT(u.name, CHAR_LENGTH('name1234')) = 'name1234')
SELECT p1_0.id, t1_1.name FROM products p1_0 LEFT JOIN (product_tags t1_0 JOIN tags t1_1 ON t1_1.id = t1_0.tag_id) ON p1_0.id = t1_0.product_id WHERE p1_0.id IN ({products}, NULL, NULL, NULL)
SELECT COUNT(o1_0.id) FROM orders o1_0 LEFT JOIN users u1_0 ON u1_0.id = o1_0.user_id WHERE u1_0.account_id = {account} AND o1_0.created_at BETWEEN TIMESTAMP '{day} 00:00:00.0' AND TIMESTAMPADD(MONTH, 1, TIMESTAMP '{day} 00:00:00.0')
SELECT o.id, (SELECT JSON_LENGTH(COALESCE(JSON_ARRAYAGG(JSON_ARRAY(t.id, t.quantity)), JSON_ARRAY())) FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY i.id) AS n FROM items i WHERE i.order_id = o.id) t) FROM orders o WHERE o.user_id = {user}
-- Django, SQLAlchemy, Rails and Laravel
SELECT COUNT(*) FROM (SELECT p.id AS col1 FROM products p LEFT OUTER JOIN product_tags t ON (p.id = t.product_id) WHERE p.category_id = {category} GROUP BY 1 HAVING COUNT(CASE WHEN t.tag_id < 50 THEN t.tag_id ELSE NULL END) > 0 ORDER BY NULL) subquery
SELECT DISTINCT CAST(DATE_FORMAT(created_at, '%Y-%m-01 00:00:00') AS DATETIME) AS datetimefield FROM orders WHERE user_id = {skewed user} AND created_at IS NOT NULL ORDER BY 1 ASC
SELECT id, email FROM users WHERE email LIKE BINARY 'user{user}@%' ORDER BY id LIMIT 21
SELECT id FROM orders WHERE NOT (status = 'done') AND NOT (status = 'canceled') AND NOT (coupon_id = 5 AND coupon_id IS NOT NULL) ORDER BY created_at DESC, id DESC LIMIT 100
SELECT i.id, anon_1.orders_id FROM (SELECT id AS orders_id FROM orders WHERE status = '{status}' ORDER BY created_at DESC LIMIT 20) AS anon_1 INNER JOIN items i ON anon_1.orders_id = i.order_id
SELECT COUNT(*) AS count_1 FROM (SELECT id, user_id, status, total, coupon_id, reference, note, created_at FROM orders WHERE user_id = {hot user}) AS anon_1
SELECT COUNT(*) FROM (SELECT 1 AS one FROM comments WHERE subject_type = 'Product' LIMIT 1001) subquery_for_count
SELECT id FROM comments WHERE (subject_type = 'Product' AND subject_id IN (SELECT id FROM products WHERE sku = 'SKU{product}') OR subject_type = 'Order' AND subject_id IN (SELECT id FROM orders WHERE user_id = {user}))
SELECT o.id FROM orders o INNER JOIN (SELECT MAX(o.id) AS id_aggregate, o.user_id FROM orders o INNER JOIN (SELECT MAX(created_at) AS created_at_aggregate, user_id FROM orders WHERE user_id IN ({users}) GROUP BY user_id) l ON l.created_at_aggregate = o.created_at AND l.user_id = o.user_id GROUP BY o.user_id) latestOfMany ON latestOfMany.id_aggregate = o.id AND latestOfMany.user_id = o.user_id
SELECT id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY subject_id ORDER BY id DESC) AS laravel_row FROM comments WHERE subject_id IN ({products}) AND subject_type = 'Product') AS laravel_table WHERE laravel_row <= 3 ORDER BY laravel_row
SELECT id FROM jobs WHERE queue = 'queue3' AND ((state = 'ready' AND run_at <= '2030-01-01') OR (state = 'failed' AND run_at <= '{day}')) ORDER BY id ASC LIMIT 1
SELECT COUNT(*) AS aggregate FROM orders WHERE DATE(created_at) = '{day}' AND status = 'canceled'
-- Shops, content systems and dashboards
SELECT p.id FROM products p LEFT JOIN product_meta m ON (p.id = m.product_id AND m.meta_key = 'hidden') LEFT JOIN product_meta mt1 ON (p.id = mt1.product_id) WHERE 1=1 AND p.category_id = {category} AND (m.product_id IS NULL OR (mt1.meta_key = 'hidden' AND mt1.meta_value != '1')) GROUP BY p.id ORDER BY p.price DESC, p.id LIMIT 0, 12
SELECT p.id FROM products p WHERE p.category_id = {category} AND (SELECT COUNT(1) FROM product_tags WHERE tag_id IN (1, 101) AND product_id = p.id) = 2 ORDER BY p.id DESC LIMIT 0, 10
SELECT FLOOR(ROUND(p.price, 2) / 10) + 1 AS bucket, COUNT(DISTINCT p.id) FROM products p JOIN product_tags t ON t.product_id = p.id AND t.tag_id IN (7, 8, 9) JOIN categories c ON c.id = p.category_id WHERE c.parent_id = 3 OR c.id = {category} GROUP BY 1
SELECT b.product_id, COUNT(*) AS together FROM items a JOIN items b ON b.order_id = a.order_id AND b.product_id <> a.product_id JOIN orders o ON o.id = a.order_id AND o.status <> 'canceled' WHERE a.product_id IN ({products}) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
WITH RECURSIVE days (d) AS (SELECT DATE '{day}' UNION ALL SELECT d + INTERVAL 1 DAY FROM days WHERE d < DATE '{day}' + INTERVAL 6 DAY) SELECT d, COUNT(o.id) FROM days LEFT JOIN orders o ON o.created_at >= d AND o.created_at < d + INTERVAL 1 DAY GROUP BY d
SELECT COUNT(*) FROM orders o WHERE o.created_at >= '{day}' AND o.created_at < '{day}' + INTERVAL 1 DAY AND NOT EXISTS (SELECT 1 FROM orders e WHERE e.user_id = o.user_id AND e.created_at < o.created_at)
SELECT id, total FROM orders WHERE created_at >= (SELECT MAX(created_at) FROM orders) - INTERVAL 1 HOUR
SELECT o.id FROM orders o JOIN (SELECT MIN(id) + {order} AS start FROM orders) r ON o.id >= r.start ORDER BY o.id LIMIT 5
SELECT u.id, m.id FROM users u JOIN users m ON m.id = u.manager_id OR m.manager_id = u.id WHERE u.id = {user}
SELECT id FROM orders WHERE created_at >= FROM_UNIXTIME(UNIX_TIMESTAMP('{day}')) AND created_at < STR_TO_DATE('{day} 06', '%Y-%m-%d %H') ORDER BY total DESC, id LIMIT 10
SELECT COUNT(*), BIT_XOR(CRC32(CONCAT_WS('#', id, order_id, product_id, quantity, price))) FROM items FORCE INDEX (PRIMARY) WHERE id >= 100000 AND id <= 120000
SELECT s.status, (SELECT MIN(created_at) FROM orders o WHERE o.status = s.status) FROM (SELECT 'new' AS status UNION ALL SELECT 'paid') s
SELECT id, email FROM users WHERE id = decode_id('U{user}')
SELECT id FROM orders WHERE user_id IN (decode_id('U{user}'), decode_id('U{user}'))
