//go:build mysql

package differential

const typedColumns = `ti TINYINT, i INT, u INT UNSIGNED, bi BIGINT, bu BIGINT UNSIGNED, m DECIMAL(10,2), mw DECIMAL(30,10), f FLOAT, x DOUBLE,
	b BIT(10), y YEAR, d DATE, dt DATETIME, df DATETIME(6), ts TIMESTAMP(3) NULL, t TIME, tf TIME(4),
	s VARCHAR(20), c CHAR(8) COLLATE utf8mb4_general_ci, sb VARCHAR(20) COLLATE utf8mb4_bin, sl VARCHAR(20) CHARSET latin1, tx TEXT,
	vb VARBINARY(12), bn BINARY(4), e ENUM('small','large','Medium'), st SET('a','b','c'), j JSON`

var schemaStatements = []string{
	"CREATE TABLE v (id INT PRIMARY KEY, " + typedColumns + ")",
	`INSERT INTO v VALUES
	(1, 1, 1, 1, 1, 1, 1.00, 1, 1, 1, 1, 2024, '2024-02-29', '2024-02-29 12:34:56', '2024-02-29 12:34:56.789012', '2024-02-29 12:34:56.789', '12:34:56', '12:34:56.7890',
		'abc', 'abc', 'abc', 'abc', 'a,b,c', 'abc', 'abc', 'small', 'a', '{"a": 1, "b": [1, 2, {"c": "x"}]}'),
	(2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1901, '1000-01-01', '1970-01-01 00:00:00', '2000-01-01 00:00:00', '1970-01-02 00:00:00', '00:00:00', '00:00:00',
		'', '', '', '', '', '', '', 'large', '', '[]'),
	(3, -5, -17, 17, -1234567890123, 1234567890123, -12.35, -0.0000000005, -2.5, -2.5, 65, 1999, '1999-12-31', '1999-12-31 23:59:59', '1999-12-31 23:59:59.999999',
		'1999-12-31 23:59:59.5', '-01:02:03', '-00:00:00.5', 'ABC ', 'ABC', 'ABC ', 'ABC ', ' 12abc', 'ABC ', 'ABC ', 'Medium', 'a,c', '"text"'),
	(4, 127, 100000, 4000000000, 9007199254740993, 9007199254740993, 99999999.99, 12345678901234567890.0123456789, 1.2345678, 0.1, 1023, 2155, '2023-01-31',
		'2023-01-31 00:00:00', '2023-01-01 00:00:00.5', '2038-01-18 03:14:07', '838:59:59', '100:00:00.0001',
		'Éß😀', 'Éß', 'é😀', 'Éß', 'The quick brown fox', x'ff00fe', x'00', 'small', 'a,b,c', '[1, 2.5, "3", null, true, [4]]'),
	(5, 3, 42, 42, 42, 42, 2.50, 42.5, 1000000, 1e15, 42, 2000, '2021-01-03', '2021-01-03 07:08:09', '2020-12-31 07:08:09.000001', '2021-01-03 07:08:09', '07:08:09',
		'23:59:59.9999', '42', '2.5', '1e3', '-7', '2024-02-29', '42', '42', 'large', 'b', '42'),
	(6, 3, 42, 2, -2, 7, 0.05, -99.995, 0.333, 123456.789, 3, 2024, '2024-02-29', '2024-02-29 00:00:00', '2024-12-30 12:00:00', '2024-06-15 12:00:00.001', '12:00:00',
		'12:00:00', 'a%b_c', 'b', 'abc', 'b', '12:30:45', 'a b', 'b', 'Medium', 'b,c', '{"a": {"a": null}, "é": 1.5e300, "b": "abc"}')`,
	"INSERT INTO v (id) VALUES (7)",
	"CREATE TABLE target (id INT PRIMARY KEY, " + typedColumns + ")",
	"INSERT INTO target SELECT * FROM v WHERE id = 1",
	"CREATE TABLE customers (id INT PRIMARY KEY, region INT, name VARCHAR(10), credit DECIMAL(8,2), since DATE)",
	`INSERT INTO customers VALUES (1, 1, 'ann', 10.50, '2020-01-01'), (2, 1, 'bob', NULL, '2021-06-15'), (3, 2, 'cy', 0, NULL), (4, NULL, 'di', 99.99, '2020-01-01'),
	(5, 3, NULL, 10.50, '2024-02-29'), (6, 2, 'bob', -3, '2019-12-31')`,
	"CREATE TABLE orders (id INT PRIMARY KEY, customer INT, status VARCHAR(10), total DECIMAL(8,2), weight DOUBLE, placed DATETIME)",
	`INSERT INTO orders VALUES (1, 1, 'open', 10.50, 1.5, '2020-01-01'), (2, 1, 'paid', 3, 2, '2021-06-15 10:00:00'), (3, 2, 'open', NULL, 0.25, NULL),
	(4, NULL, 'bob', 99.99, NULL, '2024-02-29'), (5, 9, NULL, 0, 3, '2020-01-01'), (6, 5, 'paid', 3, 2, '2022-02-02 02:02:02'), (7, 5, 'void', -1.25, 8, '2019-12-31 23:59:59'),
	(8, 2, 'paid', 2, 1.5, '2021-06-15')`,
	"CREATE TABLE parts (parent INT, number INT, item VARCHAR(5) NOT NULL DEFAULT 'x', quantity TINYINT UNSIGNED, code INT, PRIMARY KEY (parent, number), UNIQUE (code))",
	"INSERT INTO parts VALUES (1, 1, 'a', 1, 1), (1, 2, 'b', 2, 2), (2, 1, 'a', NULL, NULL), (3, 1, 'c', 250, 4), (3, 2, 'c', 3, NULL), (3, 3, 'open', 0, 6), (6, 1, 'b', 2, 7)",
}

var indexStatements = []string{
	`ALTER TABLE v ADD INDEX (ti, i DESC), ADD INDEX (i), ADD INDEX (u), ADD INDEX (bi), ADD INDEX (bu), ADD INDEX (m), ADD INDEX (mw DESC), ADD INDEX (f), ADD INDEX (x),
	ADD INDEX (b), ADD INDEX (y), ADD INDEX (d), ADD INDEX (dt), ADD INDEX (df), ADD INDEX (ts), ADD INDEX (t), ADD INDEX (tf), ADD INDEX (s), ADD INDEX (c), ADD INDEX (sb),
	ADD INDEX (sl), ADD INDEX (tx(3)), ADD INDEX (vb), ADD INDEX (bn), ADD INDEX (e), ADD INDEX (st)`,
	"ALTER TABLE customers ADD INDEX (region, name), ADD INDEX (name), ADD INDEX (credit), ADD INDEX (since)",
	"ALTER TABLE orders ADD INDEX (customer), ADD INDEX (status, total), ADD INDEX (total DESC), ADD INDEX (weight), ADD INDEX (placed)",
	"ALTER TABLE parts ADD INDEX (item), ADD INDEX (quantity)",
}
