"""A chained transaction that moves at a cutover keeps its isolation level and access mode, or ends with 1152."""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    node = cluster.get_leader()
    reader, writer = node.connect(user="app"), node.connect(user="app")
    query(reader, "BEGIN", "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "COMMIT AND CHAIN")
    query(writer, "START TRANSACTION READ ONLY", "BEGIN")
    if not IS_CONTROL:
        cluster.run("migrate", "cutover")
    violations = []
    try:
        first_rows = query(reader, "SELECT n FROM d.t")
        node.query("UPDATE d.t SET n = 1", user="app")
        if (second_rows := query(reader, "SELECT n FROM d.t")) != first_rows:
            violations.append(f"a REPEATABLE READ chain read {first_rows}, then {second_rows}")
    except pymysql.MySQLError as error:
        if error.args[0] != 1152:
            raise
    try:
        query(writer, "INSERT INTO d.t VALUES (2, 0)")
        violations.append("a READ ONLY chain inserted a row")
    except pymysql.MySQLError as error:
        if error.args[0] not in (1152, 1792):
            raise
    expect(not violations, "; ".join(violations))


run_scenario(scenario)
