"""The source accepts writes during the end of a rollback, while its scheduler is still off. A recurring event that is created then skips its first time.

--control omits the other events, whose first times in consecutive seconds prolong that step.
"""
import contextlib
import subprocess
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def run_rollback():
    source = MySQL()
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.runs (id INT PRIMARY KEY)")
    cluster = Cluster(1)
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    start_time = int(time.time())
    for number in range(0 if IS_CONTROL else 10):
        cluster.nodes[0].query(f"CREATE EVENT shop.job{number} ON SCHEDULE EVERY 1 DAY STARTS FROM_UNIXTIME({start_time + number}) DO DO 1")
    command = subprocess.Popen([cluster.binary, "migrate", "rollback", "--cluster", cluster.addresses], stdout=subprocess.PIPE, text=True)
    wait_until(lambda: source.query("SELECT @@read_only") == [(0,)], "a writable source")
    writable_time = time.time()
    time.sleep(1)
    source.query("CREATE EVENT shop.billing ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 1 SECOND DO INSERT INTO shop.runs VALUES (1)")
    print(command.communicate()[0], f"exit code {command.returncode}, {time.time() - writable_time:.1f} s after the source became writable")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: source.query("SELECT * FROM shop.runs"), "the first run", 30)
    expect(source.query("SELECT * FROM shop.runs"), "the first time of shop.billing ran on neither side")


run_scenario(run_rollback)
