"""A TIME column compared with a DATETIME parameter matches other rows than in MySQL; the value that was just stored is not found.

Promise: SQL-1, CLIENT-5. Needs: plain use; JavaScript has no time type, so a time of day is a Date on 1970-01-01.
`opens <= ?` matches no row, and `opens >= ?` every row. Connector/J's setTimestamp with server-side statements also differs.
Cause (from the results): MySQL converts the parameter to the placeholder's derived type TIME. Transload keeps the DATETIME, and compares it
with the TIME on the current date. ParameterContexts.Convert (internal/sql/expression/parameter_context.go) converts only strings.
Control: the parameter is the string '10:20:30'.
The script installs mysql2 3.27.0 with npm, as test/clients does.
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
  await connection.query('CREATE TABLE slots (id INT PRIMARY KEY, opens TIME)');
  const parameter = isControl ? '10:20:30' : new Date('1970-01-01T10:20:30Z');
  await connection.execute("INSERT INTO slots VALUES (1, '08:00'), (2, ?), (3, '12:00')", [parameter]);
  for (const operator of ['=', '<=', '>=']) {
    const statement = `SELECT id FROM slots WHERE opens ${operator} ? ORDER BY id`;
    results[statement] = await readRows(connection.execute(statement, [parameter]));
  }
  console.log(JSON.stringify(results));
  await connection.end();
})();
"""


def run_program(server):
    command = ["node", "-e", PROGRAM, str(server.port), server.user, PASSWORD, "control" if IS_CONTROL else "trigger"]
    return json.loads(subprocess.run(command, cwd=DIRECTORY, check=True, stdout=subprocess.PIPE, timeout=60).stdout)


def check_scenario():
    subprocess.run(["npm", "install", "--prefer-offline", "--ignore-scripts", "--no-audit", "--prefix", DIRECTORY, "mysql2@3.27.0"], check=True, capture_output=True)
    expected, actual = run_program(MySQL()), run_program(Cluster(1).nodes[0])
    differences = [f"{case}: {actual[case]}, expected {rows}" for case, rows in expected.items() if actual[case] != rows]
    expect(not differences, "\n".join(differences))


run_scenario(check_scenario)
