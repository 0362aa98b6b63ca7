"""A user variable that the statement itself initializes, as in FROM t, (SELECT @previous := '') init, is read as a binary string.

The usual rank-per-group query then compares case-sensitively, but only in its first execution on a connection, and stores other ranks than MySQL.
Text that is built in such a variable is returned as bytes, and is stored in a latin1 column without conversion.

SQL-1.
Control: SET initializes the variables first.
"""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario


def run_statements(server: Server) -> dict[str, list[tuple]]:
    connection = server.connect(charset="utf8mb4")
    query(connection, "SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "CREATE DATABASE d COLLATE utf8mb4_0900_ai_ci", "USE d",
          "CREATE TABLE orders (id INT PRIMARY KEY, customer VARCHAR(20))", "INSERT INTO orders VALUES (1, 'zoé'), (2, 'Zoé'), (3, 'bob')",
          "CREATE TABLE ranks (id INT PRIMARY KEY, position INT, customer VARCHAR(20))", "CREATE TABLE paths (id INT PRIMARY KEY, path VARCHAR(50) CHARSET latin1)")
    if IS_CONTROL:
        query(connection, "SET @position = 0, @previous = '', @path = '', @list = ''")
    return {
        "ranks": query(connection, "INSERT INTO ranks SELECT id, @position := IF(@previous = customer, @position + 1, 1), @previous := customer "
                       "FROM orders, (SELECT @position := 0, @previous := '') init ORDER BY customer, id", "SELECT id, position FROM ranks ORDER BY id"),
        "paths": query(connection, "INSERT INTO paths SELECT id, @path := CONCAT(@path, '/', customer) FROM orders, (SELECT @path := '') init ORDER BY id",
                       "SELECT path FROM paths WHERE id = 1"),
        "list": query(connection, "SELECT @list := CONCAT(@list, customer) FROM orders, (SELECT @list := '') init WHERE id = 3"),
    }


def check_scenario() -> None:
    expected_results, actual_results = run_statements(MySQL()), run_statements(Cluster(1).get_leader())
    expect(actual_results == expected_results, f"MySQL gives {expected_results}, and the cluster {actual_results}")


run_scenario(check_scenario)
