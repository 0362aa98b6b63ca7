"""The binlog names root@localhost in place of the cluster's root. A replay restores the original definer of each kind of object."""
import subprocess

from harness import DIRECTORY, TRANSLOAD, Cluster, expect, run_scenario

DEFINER_QUERY = " UNION ALL ".join(f"SELECT definer FROM information_schema.{kind}s WHERE {column}_schema = 'd'" for kind, column in (
    ("view", "table"), ("routine", "routine"), ("trigger", "trigger"), ("event", "event")))


def check_scenario() -> None:
    original, restored, backup_path = Cluster(1), Cluster(1, start=False), str(DIRECTORY / "backup")
    node = original.nodes[0]
    original.run("backup", "--output", backup_path)
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE FUNCTION f() RETURNS INT RETURN 1",
               "CREATE PROCEDURE p() DO 1", "CREATE VIEW v AS SELECT 1 AS n", "ALTER VIEW v AS SELECT f() AS n",
               "CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW DO 1", "CREATE EVENT e ON SCHEDULE EVERY 1 DAY DISABLE DO DO 1",
               "ALTER EVENT e COMMENT 'changed'")
    subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup_path, "--replay-from", node.url], check=True, capture_output=True)
    restored.start()
    definers = restored.nodes[0].query(DEFINER_QUERY)
    expect(definers == [("root@%",)] * 5, f"the restored definers are {definers}")


run_scenario(check_scenario)
