"""CLIENT_IGNORE_SPACE holds through the proxy, on both sides."""
import pymysql
from pymysql.constants import CLIENT

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario

STATEMENTS = ["SELECT COUNT (*) FROM t", "SELECT MAX (id) FROM t", "SELECT CAST (id AS CHAR) FROM t"]


def get_outcome(server: Server, statement: str) -> list[tuple] | int:
    try:
        return server.query(statement.replace(" (", "(") if IS_CONTROL else statement, user="app", database="d", client_flag=CLIENT.IGNORE_SPACE)
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    source, cluster, problems = MySQL(), Cluster(), []
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (7)",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    expected = [get_outcome(source, statement) for statement in STATEMENTS]
    cluster.follow(source)
    for command in ["proxy", "--enable"], ["cutover"], ["rollback"]:
        cluster.run("migrate", *command)
        if (actual := [get_outcome(cluster.get_leader(), statement) for statement in STATEMENTS]) != expected:
            problems.append(f"after migrate {' '.join(command)}: {actual} instead of {expected}")
    expect(not problems, "\n".join(problems))


run_scenario(scenario)
