"""A rollback must replace each kind of object that the old source has rejected, under traffic and across a leader's crash.

It must be refused while the source rejects the present definition too, and succeed once the cluster has another.
Unlogged objects on the source stand for rules that the cluster does not know.
"""
import contextlib
import threading

import pymysql
from harness import Cluster, MySQL, expect, run_scenario, wait_until

PROGRAMS = {"PROCEDURE": "p() SELECT {}", "FUNCTION": "f() RETURNS INT DETERMINISTIC RETURN {}", "VIEW": "v AS SELECT {} AS n",
            "TRIGGER": "r BEFORE INSERT ON other FOR EACH ROW SET NEW.n = {}", "EVENT": "e ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01' DO DO {}"}
READS = ["CALL d.p()", "SHOW GRANTS FOR reader", "SELECT d.f(), n FROM d.v", "SELECT ACTION_STATEMENT FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = 'd'",
         "SELECT EVENT_DEFINITION, STATUS FROM information_schema.EVENTS", "SELECT * FROM d.t ORDER BY id", "SELECT * FROM d.other ORDER BY id"]


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "USE d", "CREATE USER reader IDENTIFIED BY 'reader'", *(f"CREATE TABLE {name} (id INT AUTO_INCREMENT PRIMARY KEY, n INT)" for name in ("t", "other")))
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "ALTER SCHEMA d READ ONLY = 0", "USE d",
                 "CREATE TABLE unlogged (n INT, CONSTRAINT taken FOREIGN KEY (n) REFERENCES other (id))",
                 *(f"CREATE {kind} {text.format(1)}" for kind, text in PROGRAMS.items()), "SET GLOBAL super_read_only = ON")
    node = cluster.get_followers()[0]
    node.query("USE d", "ALTER TABLE t ADD CONSTRAINT taken FOREIGN KEY (n) REFERENCES other (id)", "ALTER TABLE t ADD m INT AFTER id", "GRANT SELECT (m) ON t TO reader",
               *(f"CREATE DEFINER = admin {kind} {text.format(2)}" for kind, text in PROGRAMS.items()))
    is_done, acknowledged = threading.Event(), []

    def write_steadily() -> None:
        while not is_done.wait(0.01):
            with contextlib.suppress(pymysql.MySQLError):
                node.query("BEGIN", "INSERT INTO d.other () VALUES ()", f"INSERT INTO d.t (m) VALUES ({len(acknowledged)})", "COMMIT")
                acknowledged.append(len(acknowledged))

    threading.Thread(target=write_steadily, daemon=True).start()
    result = cluster.run("migrate", "rollback", "--timeout", "60s", check=False)
    expect(result.returncode != 0 and "rejected CREATE TABLE `d`.`t`" in result.stderr, f"expected a refusal, actual {result.stderr!r}")
    cluster.get_leader().kill()
    wait_until(lambda: node.query("ALTER TABLE d.t DROP FOREIGN KEY taken", "SELECT 1"), "a new leader")
    cluster.run("migrate", "rollback", "--timeout", "60s")
    is_done.set()
    expect(set(acknowledged) <= {m for m, in source.query("SELECT m FROM d.t")}, "the source lacks an acknowledged row")
    for read in READS:
        expect(source.query(read) == node.query(read), f"{read}: expected {node.query(read)}, actual {source.query(read)}")


run_scenario(check_scenario)
