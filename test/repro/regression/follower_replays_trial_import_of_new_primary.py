"""A follower of a former standby skips its trial import, including DROP DATABASE. West had one, which was dropped before `migrate start`.

  early    east is lost. A second standby is pointed at west with `migrate resume --source`, and then west is promoted.
  limited  After a switchover, the second standby is pointed at west. Its account has the replication privileges, but not SUPER.
  partial  Both copies use --databases. The second is pointed at west after west's cutover and finish.
  former   west uses --databases. After its cutover and finish, `standby start` makes east its standby.

STANDBY-2, STANDBY-3.
Control: no trial import.
"""
from concurrent.futures import ThreadPoolExecutor

import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, expect, run_scenario, wait_until

TABLE_DEFINITION = "CREATE TABLE shop.customers (id INT PRIMARY KEY)"
CASES = ["early", "limited", "partial", "former"]


def check_case(name: str, clusters: list[Cluster]) -> str:
    """Returns a description of the violation, or an empty string."""
    east, west, follower = clusters
    for cluster in clusters[:2 if name == "former" else 3]:
        cluster.start()
    flags = ["--databases", "shop"] if name in ("partial", "former") else []
    user = "repl" if name == "limited" else "root"
    east.nodes[0].query("CREATE DATABASE shop", TABLE_DEFINITION, "INSERT INTO shop.customers VALUES (1), (2)", f"CREATE USER repl IDENTIFIED BY '{PASSWORD}'",
                        "GRANT SELECT, REPLICATION SLAVE, REPLICATION CLIENT, RELOAD, PROCESS, SHOW VIEW, EVENT, TRIGGER, LOCK TABLES, SHOW DATABASES, SHOW_ROUTINE ON *.* TO repl")
    if not IS_CONTROL:
        west.nodes[0].query("CREATE DATABASE IF NOT EXISTS shop", "DROP TABLE IF EXISTS shop.customers", TABLE_DEFINITION, "DROP DATABASE shop")
    west.follow(east.nodes[0], *flags)
    if name == "former":
        follower = east
    else:
        follower.run("migrate", "start", "--source", east.nodes[0].url.replace("root", user), *flags)
        follower.run("migrate", "wait")
    wait_until(lambda: not west.get_status()["migration"].get("unchecked_tables"), "the comparison")
    if name == "early":
        east.nodes[0].kill()
    elif name == "limited":
        west.run("standby", "switchover", "--primary", east.addresses, "--reverse-source", west.nodes[0].url)
    else:
        west.run("migrate", "cutover")
        west.run("migrate", "finish")
    follower.run(*(("standby", "start") if name == "former" else ("migrate", "resume")), "--source", west.nodes[0].url.replace("root", user))

    def has_applied_all() -> bool:
        return west.nodes[0].query("SELECT GTID_SUBSET(@@gtid_executed, '%s')" % follower.get_status()["migration"]["applied_gtid_set"]) == [(1,)]

    if name == "early":
        wait_until(lambda: has_applied_all() or "still follows" in follower.run("migrate", "status", check=False).stdout, "the connection to west")
        west.run("migrate", "promote", "--external-fence")
    west.nodes[0].query("CREATE TABLE shop.later (id INT PRIMARY KEY)")
    wait_until(has_applied_all, f"the follower in case {name}")
    try:
        rows = follower.nodes[0].query("TABLE shop.customers")
    except pymysql.MySQLError as error:
        rows = error
    return "" if rows == [(1,), (2,)] else f"{name}: a read of the two rows gives {rows!r}"


def check_scenario() -> None:
    clusters = [[Cluster(1, start=False) for _ in range(3)] for _ in CASES]
    with ThreadPoolExecutor(len(CASES)) as pool:
        problems = [problem for problem in pool.map(check_case, CASES, clusters) if problem]
    expect(not problems, "\n".join(problems))


run_scenario(check_scenario)
