"""EXECUTE of a prepared CALL ends with the procedure's own OK packet, as in MySQL."""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario


def list_results(server: Server) -> list[tuple]:
    with server.connect() as connection, connection.cursor() as cursor:
        query(connection, "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)",
              "CREATE PROCEDURE p() BEGIN SELECT 7; INSERT INTO t VALUES (1), (2); END", "PREPARE s FROM 'CALL p()'")
        cursor.execute("CALL p()" if IS_CONTROL else "EXECUTE s")
        results = [(cursor.rowcount, cursor.fetchall())]
        while cursor.nextset():
            results.append((cursor.rowcount, cursor.fetchall()))
        return results


def scenario() -> None:
    expected, actual = list_results(MySQL()), list_results(Cluster(1).get_leader())
    expect(actual == expected, f"the results are {actual} instead of {expected}")


run_scenario(scenario)
