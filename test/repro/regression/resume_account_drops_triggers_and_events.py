"""A migration does not continue with an account that cannot see triggers and events."""
import time

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)", "CREATE TABLE d.audit (id INT PRIMARY KEY)",
                 "CREATE TRIGGER d.audit_order AFTER INSERT ON d.orders FOR EACH ROW INSERT INTO d.audit VALUES (NEW.id)",
                 "CREATE EVENT d.purge_audit ON SCHEDULE EVERY 1 DAY DO DELETE FROM d.audit WHERE id < 0",
                 f"CREATE USER second IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON *.* TO second")
    if not IS_CONTROL:
        source.query("REVOKE TRIGGER, EVENT ON *.* FROM second")
    cluster.follow(source)
    if cluster.run("migrate", "resume", "--source", f"mysql://second:{PASSWORD}@{source.address}", check=IS_CONTROL).returncode:
        return
    source.query("SET binlog_format = STATEMENT", "INSERT INTO d.orders VALUES (1)")
    time.sleep(1)
    for command in "wait", "cutover":
        if cluster.run("migrate", command, check=IS_CONTROL).returncode:
            return
    node = cluster.nodes[0]
    audit_rows = node.query("INSERT INTO d.orders VALUES (2)", "SELECT id FROM d.audit ORDER BY id")
    events = node.query("SELECT event_name FROM information_schema.events")
    expect(audit_rows == [(1,), (2,)] and events, f"after the cutover, audit has {audit_rows} for orders 1 and 2, and the events are {events}")


run_scenario(scenario)
