"""`member remove` does not leave a quorum that depends on a voter with a corrupt Raft log (P9, CORE-5)."""
from harness import Cluster, expect, run_scenario, wait_until

ROW_COUNT = 100


def check_scenario() -> None:
    cluster = Cluster(flags=["--election-timeout=1s"])  # It also bounds the check for corruption.
    leader, (damaged, healthy) = cluster.get_leader(), cluster.get_followers()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, body TEXT)",
                 *(f"INSERT INTO d.t VALUES ({number}, REPEAT(MD5({number}), 9))" for number in range(ROW_COUNT)))

    def has_all_rows() -> bool:
        return damaged.query("SELECT COUNT(*) FROM d.t") == [(ROW_COUNT,)]

    def is_repaired() -> bool:
        return "repair complete" in damaged.log_path.read_text()

    wait_until(has_all_rows, "the follower's rows")
    with open(min((damaged.data_directory / "raft/log").iterdir()), "r+b") as log:
        log.seek(4096)
        log.write(b"\xff" * 4096)  # A shorter range may hold only padding.
    if cluster.run("member", "remove", healthy.address, check=False).returncode:
        wait_until(is_repaired, "the repair")
        wait_until(lambda: cluster.run("member", "remove", healthy.address, check=False).returncode == 0, "the removal after the repair")
    else:
        expect("repairing the Raft log" in damaged.log_path.read_text(), "the removal has left a voter whose log cannot be repaired")
    wait_until(has_all_rows, "the rows after the removal")


run_scenario(check_scenario)
