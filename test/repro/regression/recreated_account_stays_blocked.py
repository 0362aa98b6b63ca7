"""An account that is dropped and created again has no failed logins."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

CREATE = "CREATE USER app IDENTIFIED BY 'correct' FAILED_LOGIN_ATTEMPTS 2 PASSWORD_LOCK_TIME 1"


def attempt_login(server: Server, password: str) -> int:
    try:
        server.connect(user="app", password=password).close()
        return 0
    except pymysql.MySQLError as error:
        return error.args[0]


def list_error_numbers(server: Server) -> list[int]:
    server.query(CREATE)
    error_numbers = [attempt_login(server, "wrong") for _ in range(2)]
    server.query(*(["ALTER USER app ACCOUNT UNLOCK"] if IS_CONTROL else ["DROP USER app", CREATE]))
    return [*error_numbers, attempt_login(server, "correct")]


def scenario() -> None:
    expected, actual = list_error_numbers(MySQL()), list_error_numbers(Cluster(1).nodes[0])
    expect(actual == expected, f"the logins got {actual}, and on MySQL {expected}")


run_scenario(scenario)
