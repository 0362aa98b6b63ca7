"""A statement that has committed gets no error that means "not applied" or "rolled back".

Trigger: proxied sessions on a follower that reaches only the leader commit with statements whose text looks like a read.
Control: the follower reaches all nodes.
"""
from concurrent.futures import ThreadPoolExecutor

import pymysql
from pymysql.constants import CLIENT, COMMAND

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario

OPEN_TRANSACTION = ["SET autocommit = 0", "INSERT INTO t VALUES (@id)"]
# Each case has its preparation, the statement that commits, and whether that is a prepared statement.
CASES = [
    (OPEN_TRANSACTION, "SET autocommit = 1", False),
    (OPEN_TRANSACTION, "SET autocommit = 1", True),
    (OPEN_TRANSACTION, "SET @count = (SELECT COUNT(*) FROM other), autocommit = 1", False),
    (OPEN_TRANSACTION, "COMMIT; SET @a = 1", False),
    ([], "INSERT INTO t VALUES (@id); SET @a = 1", False),
    (["DO GET_LOCK(@id, 0)"], "SELECT add_row()", False),
    (["DO GET_LOCK(@id, 0)"], "DO add_row()", True),
]


def get_error_number(connection: pymysql.Connection, statement: str, is_prepared: bool) -> int:
    try:
        if is_prepared:
            connection._execute_command(COMMAND.COM_STMT_EXECUTE, b"\1\0\0\0\0\1\0\0\0")
            connection._read_packet()
        else:
            connection.query(statement)
    except pymysql.MySQLError as error:
        return error.args[0]
    return 0


def scenario() -> None:
    source, cluster = MySQL(), Cluster(5, ["--memory=512MiB"], with_links=True)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE other (id INT PRIMARY KEY)",
                 "CREATE FUNCTION add_row() RETURNS INT DETERMINISTIC BEGIN INSERT INTO t VALUES (@id); RETURN 1; END",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    cluster.run("migrate", "cutover")
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    connections = [follower.connect(user="app", database="d", client_flag=CLIENT.MULTI_STATEMENTS) for _ in CASES]
    for row_id, (connection, (preparation, statement, is_prepared)) in enumerate(zip(connections, CASES)):
        query(connection, f"SET @id = {row_id}", *preparation)
        if is_prepared:
            connection._execute_command(COMMAND.COM_STMT_PREPARE, statement)
            connection._read_packet()
    for pair, link in cluster.links.items():
        if not IS_CONTROL and cluster.nodes.index(follower) in pair and cluster.nodes.index(leader) not in pair:
            link.cut()
    error_numbers = list(ThreadPoolExecutor(len(CASES)).map(lambda connection, case: get_error_number(connection, *case[1:]), connections, CASES))
    print(f"error numbers: {error_numbers}")
    assert leader.query("SELECT COUNT(*) FROM d.t") == [(len(CASES),)], leader.query("TABLE d.t")
    expect(set(error_numbers) <= {0, 1180}, f"committed statements got the errors {error_numbers}")
    expect(error_numbers[:2] == [0, 0], "SET autocommit = 1 failed although it reads no table")


run_scenario(scenario)
