"""Three nodes lose power, and one comes back with a corrupt Raft log. The two intact nodes elect a leader and repair it without an operator.

P9 (corruption on a minority is repaired from the others), CORE-5. The script also requires that the status names the remedy, and that it works.
Control: the log is intact.
"""
import shutil

from harness import IS_CONTROL, WITNESS_DIRECTORY, Cluster, Violation, run_scenario, wait_until

ROW_COUNT = 300


def check_scenario() -> None:
    cluster = Cluster(3)
    cluster.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, body TEXT)",
                           *(f"INSERT INTO d.t VALUES ({number}, REPEAT(MD5({number}), 9))" for number in range(ROW_COUNT)))
    damaged = cluster.get_followers()[0]

    def has_all_rows() -> bool:
        return damaged.query("SELECT COUNT(*) FROM d.t") == [(ROW_COUNT,)]

    def get_status() -> str:
        return cluster.run("status", check=False).stdout

    wait_until(has_all_rows, "the follower's rows")
    for node in cluster.nodes:
        node.kill()
        shutil.rmtree(WITNESS_DIRECTORY / str(node.port))
    if not IS_CONTROL:
        with open(min((damaged.data_directory / "raft/log").iterdir()), "r+b") as log:
            log.seek(4096)
            log.write(b"\xff" * 4096)  # A shorter range may hold only padding.
    for node in cluster.nodes:
        node.start()
    wait_until(lambda: (status := get_status()).startswith("Leader") or "only this node and voters without data" in status,
               "a leader, or a status that names the remedy", 50)
    needs_operator = not get_status().startswith("Leader")
    if needs_operator:
        cluster.run("member", "proceed-without", damaged.address, "--accept-risk")
    wait_until(has_all_rows, "the repair", 50)
    if needs_operator:
        raise Violation("the repair needed `member proceed-without`")


run_scenario(check_scenario)
