"""K16: When `verify` finds a value that only the old source has, the leader must save it before the reverse stream overwrites it.

The status must list exactly the saved tables that exist, also after a leader's crash during a save.
"""
import json
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, MySQL, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]

    def list_saved_names() -> list[str]:
        return [saved["saved_name"] for saved in json.loads(cluster.run("migrate", "status", "--json").stdout).get("saved_tables", [])]

    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, amount INT, note TEXT)", "INSERT INTO d.t VALUES (1, 0, 'old'), (2, 0, 'old')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "/*!80022 ALTER SCHEMA d READ ONLY = 0 */", "UPDATE d.t SET note = 'new' WHERE id = 1",
                 "CREATE TABLE mysql.transload_partial_copy (id INT PRIMARY KEY)", "SET GLOBAL super_read_only = ON")
    # This reader blocks the first save, which then fails without a leader.
    with ThreadPoolExecutor() as executor, source.connect() as reader:
        query(reader, "BEGIN", "SELECT * FROM mysql.transload_partial_copy")
        verification = executor.submit(cluster.run, "migrate", "verify", check=False)
        waiting_query = "SELECT ID FROM information_schema.PROCESSLIST WHERE STATE LIKE 'Waiting for table metadata lock'"
        wait_until(lambda: source.query(waiting_query) or verification.done(), "the blocked save")
        node.kill()
        wait_until(lambda: not source.query(waiting_query), "the lock timeout of the save")
        query(reader, "ROLLBACK")
        node.start()
        verification.result()
    expect(cluster.run("migrate", "verify", check=False).returncode != 0, "verify has found no difference")
    node.query("UPDATE d.t SET amount = 1 WHERE id = 1")
    wait_until(lambda: source.query("SELECT 1 FROM d.t WHERE amount = 1"), "the reverse stream")
    cluster.run("migrate", "verify")
    cluster.run("migrate", "rollback")
    names = sorted(name for name, in source.query("SELECT CONCAT('mysql.', TABLE_NAME) FROM information_schema.TABLES WHERE TABLE_NAME LIKE 'transload_saved_%'"))
    expect(names == list_saved_names(), f"the source has the saved tables {names}, and the status lists {list_saved_names()}")
    expect(any(source.query(f"SELECT note FROM {name} WHERE id = 1") == [("new",)] for name in names), "no saved table has the source's value")


run_scenario(check_scenario)
