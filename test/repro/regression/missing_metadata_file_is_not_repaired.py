"""A node that has lost its identity or a marker of its storage repairs itself."""
import shutil
import signal

from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until

PATTERNS = ["identity", "MANIFEST-*"] if IS_CONTROL else ["identity", "marker.manifest.*", "marker.format-version.*"]


def scenario() -> None:
    cluster, problems = Cluster(), []
    cluster.get_leader().query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    for pattern in PATTERNS:
        wait_until(lambda: sum(member["role"] in ("leader", "follower") for member in cluster.get_status()["nodes"]) == 3, "three voters")
        node = cluster.get_followers()[0]
        node.kill(signal.SIGTERM)
        for path in list(node.data_directory.rglob(pattern)):
            path.unlink()
            if IS_CONTROL and pattern == "identity":
                path.touch()
        for _ in range(2):
            if not node.is_running():
                node.start()
            wait_until(lambda: not node.is_running() or node.query("SELECT id FROM d.t"), "the repair or the exit")
        if not node.is_running():
            problems.append(f"without {pattern}: {node.log_path.read_text().splitlines()[-1]}")
            shutil.rmtree(node.data_directory)
            cluster.start()
    expect(not problems, "\n".join(problems))


run_scenario(scenario)
