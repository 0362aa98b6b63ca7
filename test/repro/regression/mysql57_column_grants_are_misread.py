"""MySQL 5.7 prints the columns of a grant without quotes. The account must get the privileges on the same columns.

Control: the names need no quotes.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

COLUMNS = ["c", "d", "e", "f", "g"] if IS_CONTROL else ["a,b", "b c", "p) q", "x`y", "é"]


def check_scenario() -> None:
    source, cluster = MySQL([], "MYSQL57_PREFIX"), Cluster(1)
    quoted = ["`" + name.replace("`", "``") + "`" for name in COLUMNS]
    source.query("CREATE DATABASE d", f"CREATE TABLE d.t (a INT PRIMARY KEY, b INT, {' INT, '.join(quoted)} INT)", "CREATE USER app",
                 f"GRANT SELECT ({', '.join(quoted)}), INSERT, UPDATE ({quoted[0]}) ON d.t TO app WITH GRANT OPTION")
    result = cluster.run("migrate", "start", "--source", source.url, check=False)
    expect(not result.returncode, f"the migration was refused: {result.stdout[:300]} {result.stderr[:300]}")
    cluster.run("migrate", "wait")
    expected = f"GRANT SELECT ({', '.join(quoted)}), INSERT, UPDATE ({quoted[0]}) ON `d`.`t` TO `app`@`%` WITH GRANT OPTION"
    actual = cluster.nodes[0].query("SHOW GRANTS FOR app")[1:]
    expect(actual == [(expected,)], f"the cluster has {actual} instead of {expected}")
    # The binlog lacks the quotes too.
    source.query("CREATE USER streamed", f"GRANT SELECT ({quoted[0]}) ON d.t TO streamed")
    cluster.run("migrate", "wait")
    actual = wait_until(lambda: cluster.nodes[0].query("SHOW GRANTS FOR streamed")[1:], "the streamed grant")
    expected = f"GRANT SELECT ({quoted[0]}) ON `d`.`t` TO `streamed`@`%`"
    expect(actual == [(expected,)], f"the stream has applied {actual} instead of {expected}")


run_scenario(check_scenario)
