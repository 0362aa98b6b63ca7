"""A rollback that rebuilds a table must first save it on the source, where it may have unlogged rows. If that is impossible, only a resend may drop it."""
import json
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, MySQL, expect, run_scenario, wait_until

# The first two are renamed. The others are copied, because of a foreign key or a trigger.
TABLES = {"plain": ")", "myisam": ") ENGINE = MyISAM", "parent": ", hidden INT DEFAULT 7 /*!80023 INVISIBLE */)",
          "child": ", FOREIGN KEY (id) REFERENCES parent (id))", "triggered": ", doubled INT AS (2 * n))"}


def start_rejection(source: MySQL, cluster: Cluster, tables: dict[str, str], *unlogged: str) -> None:
    source.query("CREATE DATABASE d", "USE d", *(f"CREATE TABLE {name} (id INT PRIMARY KEY, n INT{suffix}" for name, suffix in tables.items()),
                 "CREATE TRIGGER r BEFORE UPDATE ON triggered FOR EACH ROW SET NEW.n = 0")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "/*!80022 ALTER SCHEMA d READ ONLY = 0 */", "USE d", *unlogged,
                 *(text for name in tables for text in (f"INSERT INTO {name} (id, n) VALUES (1, 1)", f"CREATE INDEX k ON {name} (n)")), "SET GLOBAL super_read_only = ON")
    cluster.nodes[0].query(*(text for name in tables for text in (f"CREATE INDEX k ON {name} (id, n)", f"INSERT INTO {name} (id, n) VALUES (2, 2)")), database="d")
    wait_until(lambda: source.query("SELECT 1 FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0"), "the rejection")


def check_saved_rows(source: MySQL, cluster: Cluster) -> None:
    start_rejection(source, cluster, TABLES)
    output = cluster.run("migrate", "rollback", "--timeout", "120s").stdout
    saved_names = {saved["original_name"]: saved["saved_name"] for saved in json.loads(cluster.run("migrate", "status", "--json").stdout).get("saved_tables", [])}
    for name in TABLES:
        saved_name = saved_names.get(f"`d`.`{name}`")
        expect(saved_name is not None and saved_name in output, f"{name} is not reported as saved: {output}")
        expect(source.query(f"SELECT id, n FROM {saved_name}") == [(1, 1)], f"{saved_name} lacks the row of {name}")
        expect(source.query(f"SELECT id, n FROM d.{name}") == [(2, 2)], f"{name} lacks the cluster's rows")
    expect(source.query(f"SELECT hidden FROM {saved_names['`d`.`parent`']}") == [(7,)], "the copy lacks an invisible column")
    source.query(f"DROP TABLE IF EXISTS {saved_names['`d`.`plain`']}")
    cluster.run("migrate", "cutover")


def check_refusal(source: MySQL, cluster: Cluster) -> None:
    start_rejection(source, cluster, {"triggered": ")"}, "CREATE VIEW mysql.transload_partial_copy AS SELECT 1")
    result = cluster.run("migrate", "rollback", "--timeout", "120s", check=False)
    expect(result.returncode != 0 and "migrate resend" in result.stderr, f"expected a refusal, actual {result.stderr!r}")
    expect(source.query("SELECT id FROM d.triggered") == [(1,)], "the source has lost its row")
    cluster.run("migrate", "resend", "--tables", "d.triggered")
    expect("Saved on the source" not in cluster.run("migrate", "rollback", "--timeout", "120s").stdout, "a table is reported as saved")
    expect(source.query("SELECT id FROM d.triggered") == [(2,)], "the source lacks the cluster's rows")


def check_scenario() -> None:
    with ThreadPoolExecutor() as executor:
        for future in [executor.submit(check, MySQL(), Cluster(1)) for check in (check_saved_rows, check_refusal)]:
            future.result()


run_scenario(check_scenario)
