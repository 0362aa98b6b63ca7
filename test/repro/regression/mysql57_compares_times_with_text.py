"""With transload_mysql_version = 50700, a date or time column beside text gets MySQL 5.7's result. Only an invalid date may get error 1235.

The script has no control.
"""

from itertools import product

import pymysql

from harness import Cluster, MySQL, expect, query, run_scenario

INVALID_DATES = ["", "2024-02-30"]
VALUES_BY_COLUMN = {"duration": ["10:00", "10:00:00", "10:00:00.4"], "at": ["2024-01-02", "2024-01-02 00:00:00", *INVALID_DATES],
                    "day": ["2024-1-2", "2024-01-02", *INVALID_DATES]}
CONDITIONS = ["CASE {0} WHEN {1} THEN 1 END", "CASE {0} WHEN at THEN 1 WHEN {1} THEN 0 END", "{0} = {1}", "{0} > {1}", "{1} > {0}", "{0} BETWEEN {1} AND {1}"]


def get_outcome(connection: pymysql.Connection, *statements: str) -> list[tuple] | int:
    try:
        return query(connection, *statements)
    except pymysql.MySQLError as error:
        return error.args[0]


def check_scenario() -> None:
    mysql, node = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1).nodes[0]
    node.query("SET GLOBAL transload_mysql_version = 50700")
    connections, differences = [mysql.connect(), node.connect(), node.connect()], []
    for index, (connection, keys) in enumerate(zip(connections, ["", "", ", KEY (duration), KEY (at), KEY (day)"])):
        query(connection, f"CREATE DATABASE d{index}", f"USE d{index}", f"CREATE TABLE t (id INT, duration TIME, at DATETIME, day DATE{keys})",
              "INSERT t VALUES (1, '10:00', '2024-01-02', '2024-01-02'), (2, '00:00', '2024-03-01 10:00', '2024-03-01'), (3, NULL, NULL, NULL)")
    for (column, values), condition in product(VALUES_BY_COLUMN.items(), CONDITIONS):
        select = f"SELECT id FROM t WHERE {condition} ORDER BY id"
        for connection in connections:
            query(connection, "DROP PROCEDURE IF EXISTS p", "CREATE PROCEDURE p(v VARCHAR(30)) " + select.format(column, "v"))
        for value in values:
            for statement in f"CALL p('{value}')", select.format(column, f"'{value}'"), select.format(column, "@v"):
                expected, *actual = (get_outcome(connection, f"SET @v = '{value}'", statement) for connection in connections)
                if any(outcome != expected and (outcome != 1235 or value not in INVALID_DATES) for outcome in actual):
                    differences.append(f"{statement} for {condition.format(column, repr(value))}: expected {expected}, actual {actual}")
    expect(not differences, "\n".join(differences))


run_scenario(check_scenario)
