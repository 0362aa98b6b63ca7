"""Each write in statement format makes the migration copy its whole table again (K81).

Control: the writes are in row format.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    for row_id in 1, 2:
        source.query(f"SET binlog_format = {'ROW' if IS_CONTROL else 'STATEMENT'}", f"INSERT INTO d.t VALUES ({row_id})")
        cluster.run("migrate", "wait")
    recopy_count = cluster.get_status()["migration"].get("recopy_count", 0)
    expect(recopy_count == 0, f"two inserts of one row have caused {recopy_count} recopies")


run_scenario(check_scenario)
