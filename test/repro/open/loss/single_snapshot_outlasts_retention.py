"""F2, MIG-15, MIG-20: a copy may outlast the binlog retention, and the throttle never caps the stream.

Trigger: `migrate recopy` of a table with a self-referencing ON DELETE CASCADE takes longer than the
retention (5 s here, with a throttle in place of a large table), while another table gets writes.
With --load, the first load copies the table instead, and is throttled after its preflight.
With --keyless, the table has no key instead of the foreign key.
Control: the same table with only a primary key, which is copied in rounds.
Expected: the cluster catches up, or the command is refused as the preflight would refuse it.
Actual: the whole migration stops with 1236, and all tables must be loaded again.
Cause (proven): such a table is one round (internal/migration/load/jobs.go:94), the stream advances
only between rounds (load/rounds.go:133), and the round keeps a sixteenth of --memory of binlog.
Only `start` estimates the duration (preflight/size.go:49); `recopy` and `throttle` do not.
"""
import sys
import threading

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario


def write_forever(source: Server) -> None:
    with source.connect() as connection:
        while True:
            query(connection, "UPDATE d.hot SET body = REPEAT(MD5(RAND()), 4000)", "DO SLEEP(0.05)")


def scenario() -> None:
    source, cluster = MySQL(["binlog_expire_logs_seconds=5", "max_binlog_size=2M"]), Cluster(1, ["--memory=512MiB"])
    keys = ", PRIMARY KEY (id)"
    if not IS_CONTROL:
        keys = "" if "--keyless" in sys.argv else keys + ", FOREIGN KEY (parent_id) REFERENCES d.parts (id) ON DELETE CASCADE"
    source.query("CREATE DATABASE d", "CREATE TABLE d.hot (id INT PRIMARY KEY, body LONGBLOB)", "INSERT INTO d.hot VALUES (1, '')",
                 f"CREATE TABLE d.parts (id INT, parent_id INT, body BLOB{keys})", "SET cte_max_recursion_depth = 20000",
                 "INSERT INTO d.parts WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 20000) "
                 "SELECT n, NULL, RANDOM_BYTES(1000) FROM s")
    threading.Thread(target=write_forever, args=(source,), daemon=True).start()
    commands = [["throttle", "--max-rate", "1MB"]]
    if "--load" in sys.argv:
        cluster.run("migrate", "start", "--source", source.url, "--max-rate", "8MB")
    else:
        cluster.follow(source)
        commands.append(["recopy", "--tables", "d.parts"])
    for command in commands:
        result = cluster.run("migrate", *command, check=False)
        if result.returncode and "binlog" in result.stderr:
            return
        assert result.returncode == 0, result.stderr
    result = cluster.run("migrate", "wait", check=False)
    expect("purged" not in result.stderr, result.stderr.strip().rpartition("\n")[2][-400:])
    assert result.returncode == 0, result.stderr


run_scenario(scenario)
