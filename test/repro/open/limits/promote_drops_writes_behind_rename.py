"""CUT-12 (within its stated limit): `promote` drops received transactions if a RENAME TABLE precedes them in the backlog.

A table lock holds the stream until the source is lost. Control: no RENAME.
Cause: for that statement, the stream asks the source whether the table is encrypted.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE TABLE d.other (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    node = cluster.nodes[0]
    with node.connect() as holder:
        query(holder, "LOCK TABLES d.t READ")
        source.query("INSERT INTO d.t VALUES (1)")
        wait_until(lambda: cluster.get_status()["migration"]["stream"].get("blocking_connection_ids"), "the blocked stream")
        source.query("DO 0" if IS_CONTROL else "RENAME TABLE d.other TO d.renamed", "INSERT INTO d.t VALUES (2)", "DO SLEEP(0.5)")
        source.kill()
    wait_until(lambda: node.query("TABLE d.t"), "the first row")
    cluster.run("migrate", "promote", "--external-fence", "--accept-differences")
    expect(len(node.query("TABLE d.t")) == 2, "promote has dropped a received INSERT")


run_scenario(scenario)
