// Commits transactions through a mysql2 pool until its standard input ends, and prints their number.
const assert = require('node:assert/strict');
const { setTimeout: sleep } = require('node:timers/promises');
const mysql = require('mysql2/promise');

const POOL_SIZE = 4;
const { MYSQL_HOST, MYSQL_TCP_PORT, MYSQL_USER, MYSQL_PWD, MYSQL_DATABASE, WRITER_NAME, WRITER_USES_TLS } = process.env;
const pool = mysql.createPool({
  host: MYSQL_HOST, port: Number(MYSQL_TCP_PORT), user: MYSQL_USER, password: MYSQL_PWD, database: MYSQL_DATABASE, connectionLimit: POOL_SIZE,
  ssl: WRITER_USES_TLS === 'true' ? { rejectUnauthorized: false } : undefined,
  allowPublicKeyRetrieval: true, // Without TLS, the account's first login needs the server's RSA key.
});
let isStopped = false;
process.stdin.on('end', () => { isStopped = true; }).resume();

async function commitEntries() {
  const connection = await pool.getConnection();
  await connection.query('CALL register_connection(?)', [WRITER_NAME]);
  let commitCount = 0;
  for (; !isStopped; commitCount++) {
    await connection.beginTransaction();
    await connection.execute('INSERT INTO entries (note) VALUES (?)', [WRITER_NAME]);
    await connection.commit();
    const [rows] = await connection.execute('SELECT note = @writer AS isEqual FROM entries WHERE id = LAST_INSERT_ID()');
    assert.deepEqual(rows, [{ isEqual: 1 }]);
    await sleep(100);
  }
  connection.release();
  return commitCount;
}

Promise.all(Array.from({ length: POOL_SIZE }, commitEntries)).then((counts) => {
  console.log(counts.reduce((sum, count) => sum + count));
  return pool.end();
});
