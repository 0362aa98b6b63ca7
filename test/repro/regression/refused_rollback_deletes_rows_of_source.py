"""`migrate rollback` must not rebuild a table in which the source may have rows of its own. `migrate resend` of that table then must."""
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, MySQL, expect, run_scenario, wait_until

# Each case has the table with the source's own rows, statements for both sides, whether a verification precedes, and the rejected statement.
CASES = {
    "duplicate": ("t", [], False, "INSERT INTO t (v) VALUES ('cluster')"),
    "existing table": ("saved", ["CREATE TABLE saved LIKE t"], False, "INSERT INTO saved (v) VALUES ('cluster')"),
    "known difference": ("t", [], True, "CREATE INDEX unlogged ON t (id, v)"),
}


def check_case(name: str, source: MySQL, cluster: Cluster) -> None:
    (table, creation, is_verified, rejected), node = CASES[name], cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, v VARCHAR(20))", "INSERT INTO d.t (v) VALUES ('both')")
    cluster.follow(source)
    source.query("CREATE INDEX k ON d.t (v)")
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "ALTER SCHEMA d READ ONLY = 0", "USE d", *creation,
                 f"INSERT INTO {table} (v) VALUES ('source'), ('source')", "CREATE INDEX unlogged ON t (id)" if is_verified else "DO 0", "SET GLOBAL super_read_only = ON")
    if is_verified:
        cluster.run("migrate", "verify", check=False)
    node.query(*creation, rejected, database="d")
    wait_until(lambda: source.query("SELECT 1 FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0"), "the rejection")

    def is_refusal_explained() -> bool:
        result = cluster.run("migrate", "rollback", "--timeout", "4s", check=False)
        own_rows = source.query(f"SELECT id FROM d.{table} WHERE v = 'source'")
        expect(result.returncode != 0 and len(own_rows) == 2, f"{name}: the source has the rows {own_rows} of its own: {result.stderr}")
        return "may have rows that the cluster lacks" in result.stderr

    expect(any(is_refusal_explained() for _ in range(15)), f"{name}: the refusal does not name its cause")
    cluster.run("migrate", "resend", "--tables", f"d.{table}")
    cluster.run("migrate", "verify")
    cluster.run("migrate", "rollback")
    read = f"SELECT * FROM d.{table} ORDER BY id"
    expect(source.query(read) == node.query(read), f"{name}: the rows differ after the resend")


def check_scenario() -> None:
    cases = [(name, MySQL(), Cluster(1)) for name in CASES]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda case: check_case(*case), cases))


run_scenario(check_scenario)
