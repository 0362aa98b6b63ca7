"""A promoted standby may lack only the transactions that it had not received, not rows that it had before.

`migrate resend` logs TRUNCATE and the rows of a table with a generated column as two transactions. The primary is lost while the standby receives the second.
--control loses the primary without a resend.
"""
import subprocess

from harness import IS_CONTROL, TRANSLOAD, Cluster, Link, MySQL, cleanup, expect, run_scenario, wait_until

ROW_COUNT = 20000


def check_promotion() -> None:
    source = MySQL()
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY, note TEXT, next_id INT AS (id + 1))", f"SET cte_max_recursion_depth = {ROW_COUNT}",
                 f"INSERT INTO shop.orders (id, note) WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {ROW_COUNT}) SELECT i, HEX(RANDOM_BYTES(500)) FROM n")
    primary, standby = Cluster(1), Cluster(1)
    primary.follow(source)
    primary.run("migrate", "cutover")
    link = Link(primary.nodes[0].port)
    standby.run("migrate", "start", "--source", primary.nodes[0].url.replace(str(link.target_port), str(link.port)))
    standby.run("migrate", "wait")
    standby.run("migrate", "verify")

    def count_rows() -> int:
        return standby.nodes[0].query("SELECT COUNT(*) FROM shop.orders")[0][0]

    if not IS_CONTROL:
        link.remaining_byte_count = 4 << 20  # The rows have 20 MB.
        resend = subprocess.Popen([TRANSLOAD, "migrate", "resend", "--tables", "shop.orders", "--cluster", primary.addresses],
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cleanup.callback(resend.kill)
        wait_until(lambda: link.remaining_byte_count <= 0, "a part of the resent rows")
    link.cut()
    primary.nodes[0].kill()
    standby.run("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")
    expect(count_rows() == ROW_COUNT, f"no client wrote, and the promoted standby has {count_rows()} of {ROW_COUNT} rows")


run_scenario(check_promotion)
