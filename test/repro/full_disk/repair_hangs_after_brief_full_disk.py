"""A repair continues after the disk was full while it prepared the intact files."""
import contextlib
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, cleanup, expect, run_scenario, wait_until

READ = "SELECT COUNT(payload) FROM d.t"


def scenario() -> None:
    cluster = Cluster(start=False)
    corrupt, leader = cluster.nodes[:2]
    corrupt.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=750m,mode=700", "tmpfs", corrupt.data_directory], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", corrupt.data_directory])
    cluster.start()
    cluster.run("member", "transfer-leader", leader.address)
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, payload BLOB)",
                 *["INSERT INTO d.t (payload) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * 20000)] * 4)
    wait_until(lambda: corrupt.query("SHOW DATABASES"), "the follower")
    corrupt.kill(signal.SIGTERM)
    table = max(corrupt.data_directory.glob("state/generation-*/*.[sb]*"), key=lambda path: path.stat().st_size)
    content = bytearray(table.read_bytes())
    content[500] ^= 1
    table.write_bytes(content)
    corrupt.start()
    read = ThreadPoolExecutor().submit(wait_until, lambda: corrupt.query(READ, read_timeout=5), "the repair", 30)

    while not (corrupt.data_directory / "state.quarantine/salvage").exists() and not read.done():
        pass
    corrupt.pause()
    filler_path = corrupt.data_directory / "other.data"
    with open(filler_path, "wb", buffering=0) as file, contextlib.suppress(OSError):
        while not IS_CONTROL:
            file.write(bytes(1 << 20))
    corrupt.resume()
    time.sleep(3)
    filler_path.unlink()
    if not corrupt.is_running():
        corrupt.start()
    if read.exception():
        reasons = [line.partition("msg=")[2] for line in corrupt.log_path.read_text().splitlines() if "msg=waiting" in line]
        corrupt.kill(signal.SIGQUIT)
        print(*(line for line in corrupt.log_path.read_text().splitlines() if "Fatalf" in line or "salvageState(" in line), sep="\n")
        expect(False, f"no repair 25 s after the space was back: {reasons[-1:]}")


run_scenario(scenario)
