"""SQL-1: a row that INSERT IGNORE ... SELECT skips does not advance the counter of a MyISAM or MEMORY table.

Control: VALUES.
"""

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def list_generated_ids(server: Server) -> list[int]:
    server.query("CREATE DATABASE d")
    return [server.query("DROP TABLE IF EXISTS t", f"CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, k INT UNIQUE) ENGINE={engine}",
                         "INSERT INTO t VALUES (1, 1)", "INSERT IGNORE INTO t " + ("VALUES (70, 1)" if IS_CONTROL else "SELECT 70, 1"),
                         "INSERT INTO t (k) VALUES (2)", "SELECT LAST_INSERT_ID()", database="d")[0][0] for engine in ("MyISAM", "MEMORY")]


def scenario() -> None:
    expected, actual = list_generated_ids(MySQL()), list_generated_ids(Cluster(1).nodes[0])
    expect(actual == expected, f"generated ids are {actual}, in MySQL {expected}")


run_scenario(scenario)
