"""After `recover` has interrupted a rollback, the statements that `migrate rollback` prints make the source's events run again."""
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import TRANSLOAD, Cluster, MySQL, cleanup, expect, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE runs (id INT AUTO_INCREMENT PRIMARY KEY)",
                 "CREATE EVENT e ON SCHEDULE AT '2037-01-01' DO INSERT INTO runs VALUES ()")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    with source.connect() as connection:
        query(connection, "LOCK TABLES d.t READ")  # Keeps the phase at rolling_back.
        holder_id = connection.thread_id()
        sleep = ThreadPoolExecutor().submit(query, connection, "DO SLEEP(600)")  # A rollback ends an idle holder.
        node.query("INSERT INTO d.t VALUES (1)")
        wait_until(lambda: source.query("SELECT 1 FROM performance_schema.metadata_locks WHERE LOCK_STATUS = 'PENDING'"), "the applier")
        rollback = subprocess.Popen([TRANSLOAD, "migrate", "rollback", "--timeout", "60s", "--cluster", cluster.addresses])
        cleanup.callback(rollback.kill)
        wait_until(lambda: cluster.get_status()["migration"]["phase"] == "rolling_back", "the rollback")
        rollback.kill()
        node.kill()
        source.query(f"KILL QUERY {holder_id}")
        sleep.exception()
    wait_until(lambda: source.query("TABLE d.t"), "the last transaction")
    subprocess.run([TRANSLOAD, "recover", "--accept-data-loss", *node.command[2:]], check=True, capture_output=True)
    cluster.start()
    cluster.run("migrate", "resume")
    output = cluster.run("migrate", "rollback", check=False).stderr
    expect("then run: " in output, f"no remedy for the events: {output}")
    source.query("SET GLOBAL read_only = OFF", *output.partition("then run: ")[2].split("; "))
    state = source.query("SELECT @@event_scheduler, status FROM information_schema.events")
    expect(state == [("ON", "ENABLED")], f"scheduler and status after the remedy: {state}")


run_scenario(scenario)
