"""On MySQL 5.7, a generated TIMESTAMP is NOT NULL, and NULL becomes the current time. The cluster read a zero date, and rejected the writes.

Control: no input is NULL.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

CLAUSES_BY_TABLE = {"plain": "", "indexed": ", KEY (derived)", "kept": " STORED"}
INPUT = "'2020-01-02'" if IS_CONTROL else "NULL"


def check_scenario() -> None:
    source, cluster, reference = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1), MySQL(prefix_variable="MYSQL57_PREFIX")
    for server in source, reference:
        server.query("CREATE DATABASE d", "SET timestamp = 1000000000")
        for name, clause in CLAUSES_BY_TABLE.items():
            server.query(f"CREATE TABLE d.{name} (id INT PRIMARY KEY, n INT, input DATETIME, derived TIMESTAMP(3) AS (input){clause})",
                         "SET timestamp = 1000000000", f"INSERT INTO d.{name} (id, input) VALUES (1, {INPUT})")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
    actual_session, expected_session = cluster.nodes[0].connect(), reference.connect()
    statements = ["DO 0", f"INSERT INTO d.{{}} (id, input) VALUES (2, {INPUT})", "UPDATE d.{} SET n = 1", "UPDATE d.{} SET input = '2021-01-01' WHERE id = 1",
                  f"UPDATE d.{{}} SET input = {INPUT} WHERE id = 1", "DELETE FROM d.{} WHERE id = 2"]
    for step, statement in enumerate(statements):
        for name in CLAUSES_BY_TABLE:
            actual, expected = (query(session, f"SET timestamp = {1100000000 + step}", statement.format(name), f"SELECT * FROM d.{name} ORDER BY id")
                                for session in (actual_session, expected_session))
            expect(actual == expected, f"after {statement.format(name)}: expected {expected}, actual {actual}")


run_scenario(check_scenario)
