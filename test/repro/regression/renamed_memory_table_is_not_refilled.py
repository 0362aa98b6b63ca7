"""A MEMORY table that is converted and renamed while the old source is down is refilled there, so that the rollback succeeds.

The cut link lets the applier convert the table before the leader lists the MEMORY tables. Control: the table keeps its name.
"""
from harness import IS_CONTROL, Cluster, Link, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    link = Link(source.port)
    source.url = source.url.replace(source.address, f"127.0.0.1:{link.port}")
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY) ENGINE = MEMORY", "INSERT INTO d.t VALUES (1)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    link.cut()
    source.kill()
    cluster.nodes[0].query("ALTER TABLE d.t ENGINE = InnoDB" + ("" if IS_CONTROL else ", RENAME d.renamed"))
    source.start()
    wait_until(lambda: source.query("SHOW TABLE STATUS FROM d WHERE Engine = 'InnoDB'"), "the conversion")
    link.heal()
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr[:300])


run_scenario(scenario)
