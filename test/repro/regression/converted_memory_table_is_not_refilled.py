"""CUT-8: a MEMORY table that is converted to InnoDB while the old source is down is refilled there, so the rollback succeeds.

The leader's link is cut so that the applier converts the table before the leader lists the MEMORY tables. Control: no conversion.
"""
from harness import IS_CONTROL, Cluster, Link, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY) ENGINE = MEMORY", "INSERT INTO d.t VALUES (1)")
    link = Link(source.port)
    source.url = source.url.replace(source.address, f"127.0.0.1:{link.port}")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    link.cut()
    source.kill()
    cluster.nodes[0].query("DO 0" if IS_CONTROL else "ALTER TABLE d.t ENGINE = InnoDB", "CREATE TABLE d.marker (id INT)")
    source.start()
    wait_until(lambda: source.query("SELECT COUNT(*) FROM d.marker"), "the applier")
    link.heal()
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr[:300])


run_scenario(scenario)
