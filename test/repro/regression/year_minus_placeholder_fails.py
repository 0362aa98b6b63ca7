"""With mysql2's execute(), a negative difference of a placeholder and a YEAR or BIT column is computed, as in MySQL.

If the placeholder is declared as an integer, mysql2 sends one, and the unsigned subtraction fails with error 1690.
Control: the same statements with query(), which interpolates on the client.
The script installs mysql2 3.27.0 with npm, as test/clients does.
"""

import json
import subprocess

from harness import DIRECTORY, IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario

PROGRAM = """
const [port, user, password, method] = process.argv.slice(1);
(async () => {
  const connection = await require('mysql2/promise').createConnection({host: '127.0.0.1', port, user, password});
  for (const statement of ['CREATE DATABASE shop', 'USE shop', 'CREATE TABLE t (id INT PRIMARY KEY, cents BIGINT, model_year YEAR, level BIT(8))']) await connection.query(statement);
  const results = {};
  for (const [statement, parameters] of [
    ['SELECT ? - model_year FROM t', [2024]],
    ['SELECT id FROM t WHERE ABS(model_year - ?) <= 2', [2026]],
    ['SELECT level - ? FROM t', [7]],
  ]) {
    await connection.query('REPLACE INTO t VALUES (3, 6000000000, 2025, 5)');
    try {
      let [rows] = await connection[method](statement, parameters);
      if (statement.startsWith('UPDATE')) [rows] = await connection.query('SELECT cents FROM t');
      results[statement] = rows.map(Object.values);
    } catch (error) {
      results[statement] = `error ${error.errno}`;
    }
  }
  console.log(JSON.stringify(results));
  await connection.end();
})();
"""


def run_program(server):
    command = ["node", "-e", PROGRAM, str(server.port), server.user, PASSWORD, "query" if IS_CONTROL else "execute"]
    return json.loads(subprocess.run(command, cwd=DIRECTORY, check=True, stdout=subprocess.PIPE, timeout=60).stdout)


def check_scenario():
    subprocess.run(["npm", "install", "--prefer-offline", "--ignore-scripts", "--no-audit", "--prefix", DIRECTORY, "mysql2@3.27.0"], check=True, capture_output=True)
    expected, actual = run_program(MySQL()), run_program(Cluster(1).nodes[0])
    differences = [f"{statement}: {actual[statement]}, expected {rows}" for statement, rows in expected.items() if actual[statement] != rows]
    expect(not differences, "\n".join(differences))


run_scenario(check_scenario)
