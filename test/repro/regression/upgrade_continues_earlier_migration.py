"""UPG-1: an unfinished load and a reverse stream of release 637b8e9 continue, and a rollback then leaves equal rows on both sides."""
from fixtures import open_migration
from harness import Cluster, MySQL, Server, expect, run_scenario, wait_until

QUERIES = "SELECT * FROM d.items ORDER BY id", "SELECT id FROM d.items FORCE INDEX (doubled) WHERE doubled = 14 ORDER BY id", "SELECT * FROM d.notes ORDER BY item_id"


def create_tables(source: MySQL) -> None:
    source.query("CREATE DATABASE d", "CREATE TABLE d.items (id INT AUTO_INCREMENT PRIMARY KEY, stock INT, padding TEXT, doubled INT AS (stock * 2), KEY (doubled))",
                 "INSERT INTO d.items (stock, padding) WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 100) SELECT a.n, REPEAT('x', 1000) FROM s a, s b",
                 "CREATE TABLE d.notes (item_id INT, line TEXT, FOREIGN KEY (item_id) REFERENCES d.items (id) ON DELETE CASCADE)",
                 "INSERT INTO d.notes SELECT id, 'note' FROM d.items ORDER BY id LIMIT 20")


def write_rows(server: Server) -> None:
    server.query("UPDATE d.items SET stock = stock + 1 WHERE id % 1000 = 0", "DELETE FROM d.items ORDER BY id LIMIT 1", "INSERT INTO d.items (stock) VALUES (7)")


def begin_load(cluster: Cluster, source: MySQL) -> None:
    create_tables(source)
    cluster.run("migrate", "start", "--source", source.url, "--max-rate", "200KB")
    wait_until(lambda: cluster.get_status()["migration"].get("load", {}).get("copied_rows", 0) > 500, "a part of the load")


def cut_over(cluster: Cluster, source: MySQL) -> None:
    create_tables(source)
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    write_rows(cluster.nodes[0])
    wait_until(lambda: source.query(QUERIES[0]) == cluster.nodes[0].query(QUERIES[0]), "the reverse stream")


def check_scenario() -> None:
    for phase, prepare in ("loading", begin_load), ("completed", cut_over):
        cluster, source = open_migration(f"migration-{phase}", "637b8e9", prepare)
        node, actual_phase = cluster.nodes[0], cluster.get_status()["migration"]["phase"]
        expect(actual_phase == phase, f"phase: expected {phase}, actual {actual_phase}")
        if phase == "loading":
            write_rows(source)
            cluster.run("migrate", "throttle", "--max-rate", "0")
            for command in "wait", "verify", "cutover":
                cluster.run("migrate", command)
        write_rows(node)
        cluster.run("migrate", "rollback")
        for statement in QUERIES:
            expect(node.query(statement) == source.query(statement), f"{phase}: {statement} differs between the cluster and the source")
        node.kill()
        source.kill()


run_scenario(check_scenario)
