"""The path to the source drops its established connections silently during the load. New connections work, so the load must give up the old ones.

--control resets the connections instead.
"""
from dropping_link import DroppingLink
from harness import PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def run_load():
    source = MySQL()
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.files (id INT PRIMARY KEY, content BLOB)", "SET cte_max_recursion_depth = 10000",
                 "INSERT INTO shop.files WITH RECURSIVE n AS (SELECT 1 i UNION ALL SELECT i + 1 FROM n WHERE i < 10000) SELECT i, RANDOM_BYTES(1000) FROM n")
    cluster, link = Cluster(1), DroppingLink(source.port)
    cluster.run("migrate", "start", "--source", f"mysql://admin:{PASSWORD}@127.0.0.1:{link.port}?ssl-mode=disabled", "--max-rate", "20KB")
    wait_until(lambda: source.query("SELECT 1 FROM performance_schema.events_statements_summary_by_digest WHERE digest_text LIKE 'SELECT %`content`%`files`%'"), "a read of rows")
    link.drop_connections()
    cluster.run("migrate", "throttle", "--max-rate", "0")
    try:
        wait_until(lambda: cluster.get_status()["migration"]["phase"] == "following", "the end of the load", 90)
    except TimeoutError:
        expect(False, "the load has stalled for 90 s: " + cluster.run("migrate", "status", check=False).stdout)
    checksum_query = "SELECT COUNT(*), SUM(CRC32(content)) FROM shop.files"
    expect(cluster.nodes[0].query(checksum_query) == source.query(checksum_query), "the loaded rows differ from the source's")


run_scenario(run_load)
