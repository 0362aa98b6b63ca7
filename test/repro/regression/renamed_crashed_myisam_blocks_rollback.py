"""CUT-8: the leader repairs a crashed MyISAM table of the old source although the backlog renames it."""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, v VARCHAR(200), KEY (v)) ENGINE=MyISAM DELAY_KEY_WRITE=1")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query("INSERT INTO d.t VALUES " + ",".join(f"({number}, CONCAT(RAND()))" for number in range(4, 500)), "DELETE FROM d.t LIMIT 50", "INSERT INTO d.t VALUES (1, 1)")
    wait_until(lambda: source.query("SELECT * FROM d.t WHERE id = 1"), "the reverse stream")
    time.sleep(1)
    source.kill()
    name = "d.t" if IS_CONTROL else "d.renamed"
    cluster.nodes[0].query("UPDATE d.t SET v = 7 WHERE id = 400", "DO 0" if IS_CONTROL else f"RENAME TABLE d.t TO {name}",
                           f"INSERT INTO {name} VALUES (3, 3)", f"DELETE FROM {name} WHERE id = 1")
    source.start()
    result = cluster.run("migrate", "rollback", "--timeout", "10s", check=False)
    expect(result.returncode == 0, result.stderr.strip()[-600:])


run_scenario(scenario)
