"""`migrate verify` that overlaps a rollback must return a result or an error.

Control: the verification ends before the rollback begins.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", *[text for index in range(10) for text in (f"CREATE TABLE d.t{index} (id INT PRIMARY KEY)", f"INSERT INTO d.t{index} VALUES (1)")])
    cluster.follow(source)
    with ThreadPoolExecutor() as executor:
        for delay in (0, 0.03, 0.06, 0.1, 0.15, 0.2, 0.3, -0.02, -0.05, -0.1):
            cluster.run("migrate", "cutover")
            time.sleep(0.5)
            verification = executor.submit(lambda: (time.sleep(max(delay, 0)), cluster.run("migrate", "verify", check=False, timeout=50))[1])
            if IS_CONTROL:
                verification.result()
            time.sleep(max(-delay, 0))
            cluster.run("migrate", "rollback")
            try:
                result = verification.result()
            except subprocess.TimeoutExpired:
                print(cluster.run("migrate", "status").stdout, cluster.nodes[0].log_path.read_text()[-700:])
                raise Violation(f"`migrate verify` has not returned within 50 s, with delay {delay}") from None
            print(delay, result.returncode, result.stderr[-200:], flush=True)


run_scenario(check_scenario)
