"""A migration that release d233862 started, without the source's events, passes `verify`, and can cut over and roll back."""
import time

from fixtures import open_migration
from harness import Cluster, MySQL, expect, run_scenario


def follow_source(cluster: Cluster, source: MySQL) -> None:
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE EVENT d.e ON SCHEDULE EVERY 1 DAY DO DELETE FROM d.t")
    cluster.follow(source)


def cut_over(cluster: Cluster, source: MySQL) -> None:
    follow_source(cluster, source)
    cluster.run("migrate", "cutover")


def scenario() -> None:
    failures = []
    for command, prepare in ("cutover", follow_source), ("rollback", cut_over):
        cluster, source = open_migration(f"no-events-before-{command}", "d233862", prepare)
        time.sleep(3)
        cluster.run("migrate", "verify")
        result = cluster.run("migrate", command, check=False)
        if result.returncode:
            failures.append(f"{command} is refused: {result.stderr.strip()}")
        cluster.nodes[0].kill()
        source.kill()
    expect(not failures, "\n".join(failures))


run_scenario(scenario)
