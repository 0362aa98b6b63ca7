"""SQL-1: a result column has MySQL's type.

Trigger: a grouped MONTH, which MySQL declares as INT and Transload as BIGINT. Control: HOUR.
"""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def get_type_code(server: Server) -> int:
    server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, at DATETIME)", "INSERT INTO d.t VALUES (1, '2024-03-05'), (2, '2024-04-05')")
    with server.connect() as connection, connection.cursor() as cursor:
        cursor.execute(f"SELECT {'HOUR' if IS_CONTROL else 'MONTH'}(at) FROM d.t GROUP BY 1")
        return cursor.description[0][1]


def scenario() -> None:
    expected, actual = get_type_code(MySQL()), get_type_code(Cluster(1).nodes[0])
    expect(actual == expected, f"the type code is {actual}, and {expected} in MySQL")


run_scenario(scenario)
