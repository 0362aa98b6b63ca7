"""MIG-10: the stream applies compressed transactions, from MySQL 8.0.17 on.

MYSQL80_PREFIX must name an early MySQL 8.0, such as conda-forge's mysql-server 8.0.21. MySQL 8.4 is not affected.

Trigger: with binlog_transaction_compression=ON, a transaction's compressed or uncompressed size is exactly 251 bytes, which any
traffic soon produces. Control: all transactions are larger.
Expected: all rows arrive. The source itself decodes these events.
Actual: the migration stops with "payload header is truncated or malformed", and again after `migrate resume`.
Cause (proven): for the value 251, that version writes the field length 1 and then the three bytes fc fb 00.
internal/mysql/binlog/event_reader.go:183 cuts the value by that length.
"""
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
