"""A proxied session that has left the source holds no metadata lock there."""
import sys

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario

READ, DDL = ("SELECT * FROM d.rates", "ALTER TABLE d.rates ADD note INT") if "--myisam" in sys.argv else ("SELECT d.add_tax(100)", "DROP FUNCTION d.add_tax")


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE TABLE d.rates (id INT PRIMARY KEY) ENGINE = MyISAM",
                 "CREATE FUNCTION d.add_tax(price INT) RETURNS INT DETERMINISTIC RETURN price * 1.2",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    node = cluster.get_leader()
    pooled = node.connect(user="app", autocommit=False)
    query(pooled, READ)
    if IS_CONTROL:
        pooled.commit()
    cluster.run("migrate", "cutover")
    pooled.commit()
    node.query(DDL, "INSERT INTO d.t VALUES (1)", user="admin")
    rollback = cluster.run("migrate", "rollback", check=False)
    waits = source.query("SELECT STATE, INFO FROM information_schema.PROCESSLIST WHERE STATE LIKE '%metadata lock'")
    expect(rollback.returncode == 0 and source.query("SELECT * FROM d.t"), f"{rollback.stderr.strip()}; the source has the waits {waits}")


run_scenario(scenario)
