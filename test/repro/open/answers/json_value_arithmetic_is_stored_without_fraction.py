"""INSERT ... SELECT stores another second or day of JSON_VALUE(... RETURNING DATETIME) + INTERVAL than MySQL, unless the query is a plain one (SQL-1).

Control: the text has no fraction.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

VALUE = "JSON_VALUE(j, '$' RETURNING DATETIME) + INTERVAL 1 DAY"
SELECT = f"SELECT {VALUE} AS due, {VALUE} AS due_day FROM t"
QUERIES = {
    "LIMIT": f"{SELECT} LIMIT 1", "DISTINCT": SELECT.replace("SELECT", "SELECT DISTINCT"), "GROUP BY": f"{SELECT} GROUP BY id",
    "UNION": f"{SELECT} UNION ALL {SELECT}", "view": "SELECT * FROM v", "derived table": f"SELECT * FROM ({SELECT}) AS d",
}
SETUP = [
    "CREATE TABLE t (id INT PRIMARY KEY, j JSON)", f"""INSERT t VALUES (1, '"2024-03-01 23:59:59{'' if IS_CONTROL else '.700'}"')""",
    f"CREATE VIEW v AS {SELECT}", "CREATE TABLE results (name VARCHAR(20) DEFAULT '', due DATETIME, due_day DATE)",
    *[statement for name, select in QUERIES.items() for statement in (f"INSERT results (due, due_day) {select}", f"UPDATE results SET name = '{name}' WHERE name = ''")],
]

run_scenario(lambda: compare_statements(SETUP, [f"SELECT CONCAT(due), CONCAT(due_day) FROM results WHERE name = '{name}'" for name in QUERIES]))
