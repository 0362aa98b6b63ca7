"""CUT-8: the leader repairs a crashed MyISAM table of the old source although the cutover has made its database read-only.

Trigger: an event of an unmigrated database causes that fence, and the old source is killed with unwritten keys. Control: no event.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE DATABASE other", "CREATE TABLE d.t (id INT PRIMARY KEY) ENGINE = MyISAM DELAY_KEY_WRITE = 1")
    if not IS_CONTROL:
        source.query("CREATE EVENT other.e ON SCHEDULE EVERY 1 DAY DO DO 1")
    cluster.follow(source, "--databases", "d")
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query("INSERT INTO d.t VALUES (1), (2)")
    wait_until(lambda: source.query("TABLE d.t"), "the rows")
    source.kill()
    cluster.nodes[0].query("INSERT INTO d.t VALUES (3)")
    source.start()
    result = cluster.run("migrate", "rollback", "--timeout", "10s", check=False)
    expect(result.returncode == 0, result.stderr[:300])


run_scenario(scenario)
