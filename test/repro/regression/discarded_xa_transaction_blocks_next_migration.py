"""An XA transaction that `promote` has discarded makes every cutover of the next migration freeze its source and time out.

The first migration ends with `promote --accept-data-loss` and `finish`. Its database is dropped, and `migrate start` loads another
server, which has never run XA. Each cutover fences that server until --timeout, and then names the first source's XID.

CUT-1, CUT-13 ("the cluster discards it").
Control: the first source has no prepared XA transaction.
"""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    first_source, second_source, cluster = MySQL(), MySQL(), Cluster(1)
    for source in first_source, second_source:
        source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    cluster.follow(first_source)
    if not IS_CONTROL:
        first_source.query("XA START 'x'", "INSERT INTO shop.orders VALUES (1)", "XA END 'x'", "XA PREPARE 'x'")
    time.sleep(1)
    cluster.run("migrate", "wait")
    first_source.kill()
    cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")
    cluster.run("migrate", "finish", "--keep-source-readable", check=False)
    cluster.nodes[0].query("DROP DATABASE shop")
    cluster.follow(second_source)
    result = cluster.run("migrate", "cutover", "--timeout", "5s", check=False)
    expect(result.returncode == 0, f"XA RECOVER on the source gives {second_source.query('XA RECOVER')}, and the cutover failed: {result.stderr.strip()}")


run_scenario(check_scenario)
