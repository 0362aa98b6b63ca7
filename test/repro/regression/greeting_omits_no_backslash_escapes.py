"""SQL-6, CLIENT-5: with a global NO_BACKSLASH_ESCAPES, the parameters of a driver's first statement stay data.

Control: the default sql_mode.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario

VALUE = 'C:\\orders\n"urgent"'


def execute_on_new_connection(server: Server, statement: str, parameter: str) -> int:
    with server.connect(user="app", autocommit=True) as connection, connection.cursor() as cursor:
        return cursor.execute(statement, (parameter,))


def list_problems(server: Server, route: str) -> list[str]:
    problems = []
    execute_on_new_connection(server, "INSERT INTO d.t VALUES (1, %s)", VALUE)
    if (rows := server.query("SELECT name FROM d.t", user="app")) != [(VALUE,)]:
        problems.append(f"{route}: stored {rows} instead of {VALUE!r}")
    if row_count := execute_on_new_connection(server, "DELETE FROM d.t WHERE name = %s", "x' OR 1 = 1 -- "):
        problems.append(f"{route}: a DELETE by an unknown name deleted {row_count} row")
    server.query("DELETE FROM d.t", user="app")
    return problems


def scenario() -> None:
    source, cluster = MySQL([] if IS_CONTROL else ["sql_mode=STRICT_TRANS_TABLES,NO_BACKSLASH_ESCAPES"]), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, name VARCHAR(50))",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    assert not list_problems(source, "mysql")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    problems = list_problems(cluster.get_leader(), "proxy")
    cluster.run("migrate", "cutover")
    cluster.run("migrate", "finish")
    problems += list_problems(cluster.get_leader(), "leader") + list_problems(cluster.get_followers()[0], "follower")
    expect(not problems, "\n".join(problems))


run_scenario(scenario)
