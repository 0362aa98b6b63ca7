"""Writes continue when the leader cannot read an sstable."""
import signal
import subprocess
import time

import pymysql

from harness import IS_CONTROL, Cluster, cleanup, expect, run_scenario


def scenario() -> None:
    cluster = Cluster()
    faulty, healthy = cluster.nodes[:2]
    healthy.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, n INT, payload BLOB)",
                  "INSERT INTO d.t (n, payload) VALUES " + ",".join(["(0, RANDOM_BYTES(1000))"] * 1000))
    faulty.query("SELECT COUNT(*) FROM d.t")
    faulty.kill(signal.SIGTERM)  # The restart moves the rows into an sstable, and empties the caches.
    cluster.start()
    cluster.run("member", "transfer-leader", faulty.address)

    table = max(faulty.data_directory.glob("state/generation-*/*.[sb]*"), key=lambda path: path.stat().st_size)
    tracer = subprocess.Popen(["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(faulty.process.pid), "-P", table, "-e", "trace=pread64",
                               *([] if IS_CONTROL else ["-e", "inject=pread64:error=EIO"])])
    cleanup.callback(tracer.kill)
    time.sleep(1)

    failure, deadline = None, time.monotonic() + 35
    while time.monotonic() < deadline:
        try:
            healthy.query("UPDATE d.t SET n = n + 1 WHERE id = 500")
            return
        except pymysql.MySQLError as error:
            failure = error
            time.sleep(0.5)
    scrub_failure_count = faulty.log_path.read_text().count("scrub failed")
    expect(False, f"after 35 s and {scrub_failure_count} failed scrubs the leader is still {cluster.get_leader().address}, "
                  f"and an update through a healthy node gets {failure}")


run_scenario(scenario)
