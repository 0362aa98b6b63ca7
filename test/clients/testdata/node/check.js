// Exercises mysql2: text and prepared statements, a pool, transactions and COM_CHANGE_USER.
const assert = require('node:assert/strict');
const mysql = require('mysql2/promise');

const { MYSQL_HOST, MYSQL_TCP_PORT, MYSQL_USER, MYSQL_PWD, MYSQL_DATABASE } = process.env;
const account = { user: MYSQL_USER, password: MYSQL_PWD, database: MYSQL_DATABASE };

async function main() {
  const pool = mysql.createPool({
    ...account, host: MYSQL_HOST, port: Number(MYSQL_TCP_PORT), timezone: 'Z', multipleStatements: true, supportBigNumbers: true, connectionLimit: 4,
  });
  await pool.query(`CREATE TABLE item (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) UNIQUE, price DECIMAL(8,2),
    big BIGINT, created DATETIME(3), data BLOB, details JSON, stock INT NOT NULL DEFAULT 0)`);
  const item = {
    name: "ü'🚚", price: '1.50', big: '9007199254740993', created: new Date('2024-02-29T01:02:03.456Z'), data: Buffer.from([0, 255]), details: { tags: [1] },
  };
  const [inserted] = await pool.execute('INSERT INTO item (name, price, big, created, data, details) VALUES (?, ?, ?, ?, ?, ?)', Object.values(item));
  assert.equal(inserted.insertId, 1);
  for (const method of ['query', 'execute']) {
    const [rows] = await pool[method]('SELECT * FROM item WHERE id = ?', [1]);
    assert.deepEqual(rows, [{ id: 1, ...item, stock: 0 }]);
    const [[totals]] = await pool[method]('SELECT COUNT(*) AS count, SUM(price) AS total, 1 + 1 AS two, NULL AS absent FROM item');
    assert.deepEqual(totals, { count: 1, total: '1.50', two: 2, absent: null });
  }
  const [[exact]] = await pool.execute('SELECT big + ? + ? AS total, IFNULL(big, ?) AS big FROM item', [1, 1, 0]);
  assert.deepEqual(exact, { total: '9007199254740995', big: item.big });
  await pool.query("CREATE TABLE slot (opens TIME); INSERT INTO slot VALUES ('10:20:30'), ('12:00')");
  assert.deepEqual((await pool.execute('SELECT * FROM slot WHERE opens <= ?', [new Date('1970-01-01T10:20:30Z')]))[0], [{ opens: '10:20:30' }]);
  await assert.rejects(pool.query('INSERT INTO item SET ?', { name: item.name }), { code: 'ER_DUP_ENTRY', sqlState: '23000' });
  const [unchanged] = await pool.query('UPDATE item SET stock = 0');
  assert.deepEqual([unchanged.affectedRows, unchanged.changedRows], [1, 0]);

  await Promise.all(Array.from({ length: 40 }, async () => {
    const connection = await pool.getConnection();
    await connection.beginTransaction();
    const [[{ stock }]] = await connection.execute('SELECT stock FROM item WHERE id = ? FOR UPDATE', [1]);
    await connection.execute('UPDATE item SET stock = ? WHERE id = ?', [stock + 1, 1]);
    await connection.commit();
    connection.release();
  }));

  const connection = await pool.getConnection();
  const [results] = await connection.query('SET @v = 1; BEGIN; UPDATE item SET stock = stock + 1; SELECT stock FROM item');
  assert.deepEqual(results[3], [{ stock: 41 }]);
  await connection.changeUser(account);
  assert.deepEqual((await connection.query('SELECT stock, @v AS v FROM item'))[0], [{ stock: 40, v: null }]);
  await assert.rejects(connection.changeUser({ ...account, password: 'incorrect' }));
  connection.destroy();
  await pool.end();
  console.log('passed');
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
