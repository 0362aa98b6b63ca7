"""The stream applies a compressed transaction of MySQL 8.0.21 whose size is 251 bytes."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL80_PREFIX"), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.labels (id INT PRIMARY KEY, image BLOB)")
    cluster.follow(source)
    sizes = range(300, 500) if IS_CONTROL else range(1, 201)
    source.query("SET binlog_transaction_compression = ON", *(f"INSERT INTO d.labels VALUES ({size}, RANDOM_BYTES({size}))" for size in sizes))
    events = source.query(f"SHOW BINLOG EVENTS IN '{source.query('SHOW BINARY LOGS')[-1][0]}'")
    assert sum(event[2] == "Write_rows" for event in events) == len(sizes)

    def get_failure() -> str | None:
        return cluster.get_status()["migration"].get("failure")

    def wait_for_stream() -> None:
        wait_until(lambda: get_failure() or cluster.nodes[0].query("SELECT COUNT(*) FROM d.labels") == [(len(sizes),)], "all rows or a failure")

    wait_for_stream()
    cluster.run("migrate", "resume", check=False)
    wait_for_stream()
    expect(not get_failure(), f"the migration has stopped: {get_failure()}")


run_scenario(scenario)
