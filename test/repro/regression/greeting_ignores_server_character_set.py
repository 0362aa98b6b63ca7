"""MIG-2, PROXY-1: a client that takes its character set from the greeting keeps its bytes on a latin1 server's successor.

With --php, PDO is the client. Control: the source has character_set_server=utf8mb4.
"""
import subprocess
import sys

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, query, run_scenario

NAME = "Müller, Łódź".encode()
PHP_PROGRAM = """$connection = new PDO("mysql:host=127.0.0.1;port=$argv[1]", "app", $argv[2]);
$connection->prepare("INSERT INTO d.t VALUES (?, ?)")->execute([$argv[3], hex2bin($argv[4])]);
foreach ($connection->query("SELECT route, name FROM d.t") as $row) echo $row[0], "=", $row[1], "\\n";"""


class GreetingCharsetConnection(pymysql.Connection):
    """Uses the character set of the greeting, as mysqlnd does by default."""

    def _get_server_information(self) -> None:
        super()._get_server_information()
        self.charset = self.server_charset


def insert_and_read(server: Server, route: str) -> dict[bytes, bytes]:
    if "--php" in sys.argv:
        output = subprocess.check_output(["php", "-r", PHP_PROGRAM, str(server.port), PASSWORD, route, NAME.hex()])
        return dict(line.split(b"=") for line in output.splitlines())
    with GreetingCharsetConnection(host="127.0.0.1", port=server.port, user="app", password=PASSWORD, autocommit=True, use_unicode=False) as connection:
        return dict(query(connection, b"INSERT INTO d.t VALUES ('%s', '%s')" % (route.encode(), NAME), "SELECT route, name FROM d.t"))


def list_problems(server: Server, route: str) -> list[str]:
    return [f"{route} reads the row written via {writer.decode()} as {name.decode(errors='replace')!r}"
            for writer, name in insert_and_read(server, route).items() if name != NAME]


def scenario() -> None:
    character_set, collation = ("utf8mb4", "utf8mb4_0900_ai_ci") if IS_CONTROL else ("latin1", "latin1_swedish_ci")
    source = MySQL([f"character_set_server={character_set}", f"collation_server={collation}", "sql_mode=NO_ENGINE_SUBSTITUTION"])
    cluster = Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (route VARCHAR(20) PRIMARY KEY, name VARCHAR(50))",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    assert not list_problems(source, "mysql")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    problems = list_problems(cluster.get_leader(), "proxy")
    cluster.run("migrate", "cutover")
    cluster.run("migrate", "finish")
    problems += list_problems(cluster.get_leader(), "cluster")
    expect(not problems, f"expected {NAME.decode()!r} everywhere:\n" + "\n".join(problems))


run_scenario(scenario)
