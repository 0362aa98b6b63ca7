"""Writes resume after a voter reboots while another voter's disk is full."""
import contextlib
import shutil
import subprocess
import time

from harness import IS_CONTROL, WITNESS_DIRECTORY, Cluster, cleanup, expect, run_scenario, wait_until

INSERT = "INSERT INTO d.t (content) VALUES " + ",".join(["(RANDOM_BYTES(1024))"] * 1000)


def scenario() -> None:
    cluster = Cluster(flags=["--memory=256MiB"], start=False)
    healthy, rebooted, full = cluster.nodes
    full.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", full.data_directory], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", full.data_directory])
    cluster.start()
    cluster.run("member", "transfer-leader", healthy.address)
    healthy.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, content BLOB)")

    def write_rows(timeout: float) -> None:
        wait_until(lambda: healthy.query(INSERT, "SELECT 1", read_timeout=20), "a write", timeout)

    for _ in range(60):
        with contextlib.suppress(OSError), open(full.data_directory / "filler", "ab", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))
        write_rows(60)
        time.sleep(0.1)

    rebooted.kill()
    if not IS_CONTROL:
        shutil.rmtree(WITNESS_DIRECTORY / str(rebooted.port))
    rebooted.start()
    try:
        write_rows(45)
    except TimeoutError:
        expect(False, f"no write within 45 s of the restart: {rebooted.log_path.read_text().splitlines()[-1]}")


run_scenario(scenario)
