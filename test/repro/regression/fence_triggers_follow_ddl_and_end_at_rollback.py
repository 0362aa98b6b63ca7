"""K8: The triggers that fence MySQL 5.7 bind every account, follow the reverse stream's DDL, return after a repair, and are gone after a rollback.

Control: the source does not restart.
"""
import signal
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, expect, run_scenario, wait_until

TRIGGERS = "SELECT EVENT_OBJECT_SCHEMA, EVENT_OBJECT_TABLE, COUNT(*) FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA <> 'sys' GROUP BY 1, 2 ORDER BY 1, 2"


def check_scenario() -> None:
    source, cluster = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE DATABASE e", "CREATE TABLE d.`t é` (id INT PRIMARY KEY, v INT)", "CREATE TABLE d.moved (id INT PRIMARY KEY)",
                 "CREATE TRIGGER d.own BEFORE INSERT ON d.`t é` FOR EACH ROW SET NEW.v = 7", "INSERT INTO d.`t é` VALUES (1, 0)")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    node = cluster.nodes[0]
    node.query("INSERT INTO d.`t é` VALUES (2, 0)", "CREATE TABLE d.added LIKE d.moved", "RENAME TABLE d.moved TO e.moved", "INSERT INTO e.moved VALUES (1)")
    wait_until(lambda: source.query(TRIGGERS) == [("d", "added", 3), ("d", "t é", 4), ("e", "moved", 3)], "the triggers of each table")
    [(name,)] = source.query("SELECT MIN(TRIGGER_NAME) FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = 'e'")
    time.sleep(1)  # The leader finds the fence complete.
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", f"DROP TRIGGER e.{name}", "SET GLOBAL super_read_only = ON")
    try:
        wait_until(lambda: source.query(TRIGGERS)[-1] == ("e", "moved", 3), "the trigger", 30)
    except TimeoutError:
        raise Violation("a trigger stays removed after a manual repair") from None
    min((source.data_directory / "e").glob("*.TRN")).unlink()  # A crash within DROP TRIGGER has this effect.
    if not IS_CONTROL:
        node.kill()
        source.kill(signal.SIGTERM)
        source.start()
    for statement in "INSERT INTO d.added VALUES (1)", "UPDATE d.`t é` SET v = 1", "DELETE FROM e.moved", "REPLACE INTO e.moved VALUES (1)":
        try:
            source.query(statement)
        except pymysql.MySQLError as error:
            expect(error.args[0] == 1290, f"{statement}: expected error 1290, actual {error}")
        else:
            raise Violation(f"the old source has accepted {statement}")
    cluster.start()
    cluster.run("migrate", "rollback")
    expect(source.query(TRIGGERS) == [("d", "t é", 1)], f"the triggers after the rollback: {source.query(TRIGGERS)}")
    source.query("INSERT INTO d.`t é` VALUES (3, 0)")
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    rows = node.query("SELECT * FROM d.`t é` ORDER BY id")
    expect(rows == [(1, 7), (2, 7), (3, 7)], f"the cluster's rows: {rows}")


run_scenario(check_scenario)
