"""max_execution_time ends an EXECUTE of a SELECT, but neither DO nor a SELECT that writes."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

SLOW_READ = "SELECT SLEEP(1) FROM t"
CASES = [[SLOW_READ]] if IS_CONTROL else [[f"PREPARE p FROM '{SLOW_READ}'", "EXECUTE p"], ["DO SLEEP(1)"], ["SELECT write_slowly()"]]


def run_case(server: Server, statements: list[str]) -> int | str:
    try:
        server.query("SET max_execution_time = 200", *statements, database="d")
    except pymysql.MySQLError as error:
        return error.args[0]
    return "OK"


def scenario() -> None:
    servers, differences = (MySQL(["log_bin_trust_function_creators=ON"]), Cluster().get_leader()), []
    for server in servers:
        server.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT)", "INSERT INTO t VALUES (1)",
                     "CREATE FUNCTION write_slowly() RETURNS INT MODIFIES SQL DATA BEGIN INSERT INTO t VALUES (2); RETURN SLEEP(1); END")
    for statements in CASES:
        expected, actual = (run_case(server, statements) for server in servers)
        if actual != expected:
            differences.append(f"{statements[-1]} gives {actual}, and {expected} in MySQL")
    expect(not differences, "; ".join(differences))


run_scenario(scenario)
