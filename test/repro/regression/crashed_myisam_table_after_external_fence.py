"""CUT-8: after --external-fence, a crashed MyISAM table stops the old source, and so the rollback.

Trigger: the old source is killed with unwritten keys. Control: the cutover sets its own fence.
Cause: the leader repairs no table of such a source, on which it may lack the privileges.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY) ENGINE = MyISAM DELAY_KEY_WRITE = 1")
    cluster.follow(source)
    cluster.run("migrate", "cutover", f"--external-fence={not IS_CONTROL}")
    cluster.nodes[0].query("INSERT INTO d.t VALUES (1), (2)")
    wait_until(lambda: source.query("TABLE d.t"), "the rows")
    source.kill()
    cluster.nodes[0].query("INSERT INTO d.t VALUES (3)")
    source.start()
    result = cluster.run("migrate", "rollback", "--timeout", "10s", check=False)
    expect(result.returncode == 0, result.stderr[:300])


run_scenario(scenario)
