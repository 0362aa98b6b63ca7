"""The stream keeps its position while an index build outlasts the binlog retention.

With --rewrite, the DDL adds a stored column. With --mysql, the source is MySQL, which drops the binlog connection once.
"""
import sys
import threading
import time

from harness import IS_CONTROL, TRANSLOAD, WITNESS_DIRECTORY, Cluster, MySQL, Server, expect, query, run_scenario, wait_until

RETENTION_SECONDS = 6
EXPRESSION = "MD5(REPEAT(id, 200000))"


def start_source() -> Server:
    if "--mysql" in sys.argv:
        return MySQL([f"binlog_expire_logs_seconds={RETENTION_SECONDS}", "max_binlog_size=4M"])
    source = Server("upstream", "root")
    source.command = [TRANSLOAD, "upstream", f"--data-dir={source.data_directory}", f"--listen={source.address}", "--memory=512MiB",
                      f"--retention={RETENTION_SECONDS}s", f"--witness-dir={WITNESS_DIRECTORY}/upstream"]
    source.start()
    wait_until(lambda: source.query("SHOW DATABASES"), "the upstream")
    return source


def write_until(source: Server, is_done: threading.Event) -> None:
    with source.connect() as connection:
        while not is_done.wait(0.03):
            query(connection, "UPDATE d.hot SET body = REPEAT(MD5(RAND()), 8000)")


def scenario() -> None:
    source, cluster, is_done = start_source(), Cluster(1, ["--memory=512MiB"]), threading.Event()
    source.query("CREATE DATABASE d", "CREATE TABLE d.hot (id INT PRIMARY KEY, body LONGBLOB)", "INSERT INTO d.hot VALUES (1, '')",
                 "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES " + ",".join(f"({i})" for i in range(10000, 16000)))
    cluster.follow(source)
    if not IS_CONTROL:
        source.query(f"ALTER TABLE d.t ADD digest CHAR(32) AS ({EXPRESSION}) STORED" if "--rewrite" in sys.argv
                     else f"CREATE INDEX digest ON d.t (({EXPRESSION}))")
    writer = threading.Thread(target=write_until, args=(source, is_done), daemon=True)
    writer.start()
    time.sleep(1)
    if "--mysql" in sys.argv:
        for (connection_id,) in source.query("SELECT id FROM information_schema.processlist WHERE command LIKE 'Binlog Dump%'"):
            source.query(f"KILL {connection_id}")
    time.sleep(15)
    is_done.set()
    writer.join()
    result = cluster.run("migrate", "wait", check=False)
    expect("purged" not in result.stderr, result.stderr.strip().rpartition("\n")[2])
    assert result.returncode == 0, result.stderr


run_scenario(scenario)
