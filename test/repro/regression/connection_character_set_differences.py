"""SQL-1, CLIENT-5: character sets, multiple statements and COM_RESET_CONNECTION act as in MySQL after a latin1 handshake.

Control: utf8mb4, and no SET ROLE.
"""
import pymysql
from pymysql.constants import CLIENT

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, query, run_scenario

COM_RESET_CONNECTION = 0x1F
INSERT = "INSERT INTO d.t VALUES ('é')".encode()
SEQUENCES = [
    [b"SET NAMES utf8mb4; " + INSERT],
    ["SET NAMES utf8mb4", COM_RESET_CONNECTION, INSERT],
    ["DO 0" if IS_CONTROL else "SET ROLE r", COM_RESET_CONNECTION, "INSERT INTO d.t VALUES (CURRENT_ROLE())"],
    ["INSERT INTO d.t VALUES (N'é')".encode()],
    ["SET character_set_client = binary", "INSERT INTO d.t VALUES ('é')"],
]


def execute(server: Server, steps: list) -> object:
    with server.connect(user="app", charset="utf8mb4" if IS_CONTROL else "latin1", client_flag=CLIENT.MULTI_STATEMENTS) as connection:
        try:
            for step in "DELETE FROM d.t", *steps, "DO 0":
                if step == COM_RESET_CONNECTION:
                    connection._execute_command(step, b"")
                    connection._read_ok_packet()
                else:
                    query(connection, step)
        except pymysql.MySQLError as error:
            return error.args[0]
    return server.query("SELECT s FROM d.t")


def scenario() -> None:
    servers = [MySQL(["character_set_server=utf8mb4", "collation_server=utf8mb4_0900_ai_ci"]), Cluster(1).get_leader()]
    for server in servers:
        server.query("CREATE DATABASE d", "CREATE TABLE d.t (s VARCHAR(20))", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'",
                     "GRANT ALL ON d.* TO app", "CREATE ROLE r", "GRANT r TO app")
    differences = []
    for steps in SEQUENCES:
        expected, actual = (execute(server, steps) for server in servers)
        if actual not in (expected, 1235):
            differences.append(f"\n{steps}: MySQL {expected}, Transload {actual}")
    expect(not differences, "".join(differences))


run_scenario(scenario)
