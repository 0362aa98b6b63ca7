CREATE TABLE digits (d INT PRIMARY KEY);
INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9);
CREATE TABLE numbers (n INT PRIMARY KEY);
INSERT INTO numbers SELECT a.d + 10 * b.d + 100 * c.d + 1000 * e.d FROM digits a, digits b, digits c, digits e;
CREATE TABLE accounts (id INT PRIMARY KEY, name VARCHAR(40) NOT NULL, plan VARCHAR(10) NOT NULL);
CREATE TABLE users (id BIGINT PRIMARY KEY, account_id INT NOT NULL, email VARCHAR(80) NOT NULL, name VARCHAR(40) NOT NULL, country CHAR(2) NOT NULL,
  is_active TINYINT(1) NOT NULL, manager_id BIGINT, created_at DATETIME NOT NULL, deleted_at DATETIME,
  UNIQUE KEY (email), KEY (account_id), KEY (name), KEY (manager_id), KEY (deleted_at));
CREATE TABLE profiles (user_id BIGINT PRIMARY KEY, bio TEXT NOT NULL, settings JSON NOT NULL);
CREATE TABLE categories (id INT PRIMARY KEY, parent_id INT, name VARCHAR(40) NOT NULL, KEY (parent_id));
CREATE TABLE products (id INT PRIMARY KEY, category_id INT NOT NULL, sku VARCHAR(20) NOT NULL, title VARCHAR(80) NOT NULL, price DECIMAL(10,2) NOT NULL,
  stock INT NOT NULL, UNIQUE KEY (sku), KEY (category_id, price));
CREATE TABLE orders (id BIGINT PRIMARY KEY, user_id BIGINT NOT NULL, status VARCHAR(12) NOT NULL, total DECIMAL(10,2) NOT NULL, coupon_id INT,
  reference CHAR(32) NOT NULL, note VARCHAR(100) NOT NULL, created_at DATETIME NOT NULL,
  KEY (user_id, created_at), KEY (status, created_at), KEY (created_at), KEY (coupon_id), UNIQUE KEY (reference));
CREATE TABLE items (id BIGINT PRIMARY KEY, order_id BIGINT NOT NULL, product_id INT NOT NULL, quantity INT NOT NULL, price DECIMAL(10,2) NOT NULL,
  KEY (order_id), KEY (product_id));
CREATE TABLE comments (id BIGINT PRIMARY KEY, subject_type VARCHAR(20) NOT NULL, subject_id BIGINT NOT NULL, user_id BIGINT NOT NULL, rating INT,
  body VARCHAR(200) NOT NULL, KEY (subject_type, subject_id), KEY (user_id));
CREATE TABLE tags (id INT PRIMARY KEY, name VARCHAR(20) NOT NULL, UNIQUE KEY (name));
CREATE TABLE product_tags (product_id INT NOT NULL, tag_id INT NOT NULL, PRIMARY KEY (product_id, tag_id), KEY (tag_id));
CREATE TABLE product_meta (id BIGINT PRIMARY KEY, product_id INT NOT NULL, meta_key VARCHAR(255), meta_value LONGTEXT, KEY (product_id), KEY (meta_key(32)));
CREATE TABLE jobs (id BIGINT PRIMARY KEY, queue VARCHAR(20) NOT NULL, state ENUM('ready', 'failed', 'done') NOT NULL, priority INT NOT NULL,
  run_at DATETIME NOT NULL, KEY (state), KEY (queue, priority, run_at));
CREATE VIEW active_users AS SELECT id, account_id, email, UPPER(name) AS name FROM users WHERE deleted_at IS NULL;
CREATE VIEW order_details AS SELECT o.id, o.user_id, o.total, o.created_at, u.email, a.name AS account
  FROM orders o JOIN users u ON u.id = o.user_id JOIN accounts a ON a.id = u.account_id;
CREATE VIEW user_totals AS SELECT user_id, COUNT(*) AS order_count, SUM(total) AS spent, MAX(created_at) AS latest FROM orders GROUP BY user_id;
CREATE VIEW ranked_orders AS SELECT id, user_id, total, ROW_NUMBER() OVER (PARTITION BY user_id ORDER BY id DESC) AS position FROM orders;
CREATE VIEW activities AS SELECT 'order' AS kind, id, user_id FROM orders UNION ALL SELECT 'comment', id, user_id FROM comments;
CREATE FUNCTION decode_id(public_id VARCHAR(20)) RETURNS BIGINT DETERMINISTIC RETURN CAST(SUBSTRING(public_id, 2) AS SIGNED);
