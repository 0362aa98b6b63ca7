"""After SET NAMES, mysql2 3.11 keeps its old encoding: text is stored doubly encoded without an error, or valid text gets 1366.

Promise: SQL-1, CLIENT-5. Needs: plain use with mysql2 3.11.5; 3.27.0 is not affected.
A default connection that sends SET NAMES latin1 stores U+00E9 as C383C2A9. With charset: 'utf8' and SET NAMES utf8mb4, an emoji gets 1366.
Cause: the handshake lacks CLIENT_SESSION_TRACK (internal/mysql/wire/handshake.go), and that driver learns character_set_client only from the OK packet's
state changes. docs/compatibility.md says that tracking is not offered, but not that stored text changes. By the code, the proxy also removes the state
changes (proxy/response.go consumeCompletion), so the source would get the same text before a cutover; that was not run.
Control: the character set is given in the handshake, without SET NAMES.
The script installs mysql2 3.11.5 with npm, as test/clients does.
"""

import json
import subprocess

from harness import DIRECTORY, IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario

PROGRAM = """
const [port, user, password, mode] = process.argv.slice(1), isControl = mode === 'control', results = {};
const openConnection = options => require('mysql2/promise').createConnection({host: '127.0.0.1', port, user, password, timezone: 'Z', ...options});
const readRows = result => result.then(([rows]) => rows.map(Object.values), error => `error ${error.errno}`);
(async () => {
  const connection = await openConnection();
  await connection.query('CREATE DATABASE shop CHARACTER SET utf8mb4');
  await connection.query('USE shop');
  await connection.query('CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20))');
  for (const [id, initial, selected, text] of [[1, 'utf8mb4', 'latin1', 'é'], [2, 'latin1', 'utf8mb4', 'é'], [3, 'utf8', 'utf8mb4', '😀']]) {
    const writer = await openConnection({database: 'shop', charset: isControl ? selected : initial});
    if (!isControl) await writer.query(`SET NAMES ${selected}`);
    results[`${initial}, then SET NAMES ${selected}`] = await readRows(
      writer.query('INSERT INTO t VALUES (?, ?)', [id, text]).then(() => connection.query('SELECT HEX(name) FROM t WHERE id = ?', [id])));
    await writer.end();
  }
  console.log(JSON.stringify(results));
  await connection.end();
})();
"""


def run_program(server):
    command = ["node", "-e", PROGRAM, str(server.port), server.user, PASSWORD, "control" if IS_CONTROL else "trigger"]
    return json.loads(subprocess.run(command, cwd=DIRECTORY, check=True, stdout=subprocess.PIPE, timeout=60).stdout)


def check_scenario():
    subprocess.run(["npm", "install", "--prefer-offline", "--ignore-scripts", "--no-audit", "--prefix", DIRECTORY, "mysql2@3.11.5"], check=True, capture_output=True)
    expected, actual = run_program(MySQL()), run_program(Cluster(1).nodes[0])
    differences = [f"{case}: {actual[case]}, expected {rows}" for case, rows in expected.items() if actual[case] != rows]
    expect(not differences, "\n".join(differences))


run_scenario(check_scenario)
