"""PROXY-1, PROXY-2: the proxy changes ROW_COUNT() and FOUND_ROWS() on the source, and a move drops a procedure's early savepoint.

Each case has its cause beside it. The oracle is a direct connection to the same source.
--control omits the first statement of the first case, the failing statement of the second, and the cutover.
"""

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, pymysql, query, run_scenario

BINARY_PREPARE = "COM_STMT_PREPARE"
# Each case has the statements before the cutover, those after it, and whether 1152 is accepted.
CASES = [
    # With a server-prepared statement open, saveParsingSettings runs a SELECT before SET NAMES.
    ([BINARY_PREPARE, "SELECT SQL_CALC_FOUND_ROWS id FROM t LIMIT 1", "SET NAMES utf8mb4", "SELECT FOUND_ROWS()"][IS_CONTROL:], [], False),
    # runOnSource sends COM_PING after an error.
    (["SELECT 1" if IS_CONTROL else "INSERT INTO t VALUES (1, 0)", "SELECT ROW_COUNT()"], [], False),
    # A procedure's SAVEPOINT is not tracked, so the move silently drops it.
    (["SET autocommit = 0", "CALL set_savepoint()"], ["ROLLBACK TO s"], True),
]


def execute_statements(connection, statements, result=None):
    """Returns the rows or error number of the last statement, or result if there is none."""
    for statement in statements:
        try:
            if statement == BINARY_PREPARE:
                connection._execute_command(pymysql.constants.COMMAND.COM_STMT_PREPARE, "DO 1")
                connection._read_packet()
            else:
                result = query(connection, statement)
        except pymysql.MySQLError as error:
            result = error.args[0]
    return result


def compare_sessions():
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster()
    source.query("CREATE DATABASE shop", "USE shop", "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)",
                 "CREATE PROCEDURE set_savepoint() SAVEPOINT s", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON shop.* TO app")
    expected_results = []
    for before, after, _ in CASES:
        with source.connect(user="app", database="shop") as connection:
            expected_results.append(execute_statements(connection, before + after))
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    connections = [cluster.get_leader().connect(user="app", database="shop") for _ in CASES]
    results = [execute_statements(connection, case[0]) for connection, case in zip(connections, CASES)]
    if not IS_CONTROL:
        cluster.run("migrate", "cutover")
    difference_count = 0
    for (before, after, may_end), connection, result, expected in zip(CASES, connections, results, expected_results):
        actual = execute_statements(connection, after, result)
        if actual != expected and not (may_end and actual == 1152):
            difference_count += 1
            print(f"{'; '.join(before + after)}\n  direct: {expected}, proxied: {actual}")
    expect(difference_count == 0, f"{difference_count} of {len(CASES)} proxied sessions differ from direct ones")


run_scenario(compare_sessions)
