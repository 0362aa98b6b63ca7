"""CUT-8, DDL-6: each of these statements is refused, or else the old source applies it."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

STATEMENTS = [
    "TRUNCATE TABLE plain", "ALTER TABLE plain MODIFY id BIGINT", "UPDATE keyless SET n = 3 WHERE n = 2", "GRANT SELECT ON performance_schema.* TO app",
    "GRANT reader TO app", "CREATE PROCEDURE p() SET autocommit = 1", f"CREATE TABLE {'表' * 20} (id INT)", "ALTER DATABASE d CHARSET latin1",
] if IS_CONTROL else [
    "TRUNCATE TABLE parent", "ALTER TABLE parent MODIFY id BIGINT", "DROP TABLE parent", "UPDATE keyless SET n = 3 WHERE n = 1",
    "GRANT ALL ON performance_schema.* TO app", "ALTER USER transload_reverse ACCOUNT UNLOCK", "GRANT reader TO ''@'10.0.0.1'", "ALTER USER ''@'10.0.0.1' PASSWORD EXPIRE",
    "CREATE PROCEDURE p() SET transload_read_consistency = 'local'", f"CREATE TABLE {'表' * 60} (id INT)", "ALTER DATABASE CHARSET latin1",
    "CREATE VIEW v AS SELECT SUM (DISTINCT id) FROM plain",
]
ERRORS = "SELECT applying_transaction, last_error_number FROM performance_schema.replication_applier_status_by_worker WHERE last_error_number"


def scenario() -> None:
    source, cluster, problems = MySQL(["default_time_zone=+09:00"]), Cluster(), []
    source.query(
        "CREATE DATABASE d", "CREATE DATABASE unmigrated", "CREATE USER app, ''@'10.0.0.1'", "CREATE ROLE reader", "CREATE TABLE d.plain (id INT PRIMARY KEY)",
        "CREATE TABLE d.parent LIKE d.plain", "CREATE TABLE d.markers LIKE d.plain",
        "CREATE TABLE unmigrated.child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES d.parent (id))",
        "CREATE TABLE d.keyless (n INT, at TIMESTAMP NULL, day DATE AS (DATE(at)), KEY (day))",
        "INSERT INTO d.keyless (n, at) VALUES (1, '2024-01-02 03:00:00'), (2, '2024-01-02 15:00:00')")
    cluster.follow(source, "--databases=d")
    cluster.run("migrate", "cutover")
    leader = cluster.get_leader()
    for index, statement in enumerate(STATEMENTS):
        try:
            leader.query(statement, f"INSERT INTO markers VALUES ({index})", database="d")
        except pymysql.MySQLError as error:
            print("refused:", error)
            continue
        wait_until(lambda: source.query(ERRORS) or source.query(f"SELECT id FROM d.markers WHERE id = {index}"), "the reverse stream")
        if errors := [error for error in source.query(ERRORS) if error[1] != 3030]:
            problems.append(f"{statement[:70]} stops the source with {errors[0][1]}")
            source.query("STOP REPLICA", f"SET GLOBAL gtid_purged = '+{errors[0][0]}'", "RESET REPLICA FOR CHANNEL 'transload'", "START REPLICA FOR CHANNEL 'transload'")
    expect(not problems, "\n".join(problems))


run_scenario(scenario)
