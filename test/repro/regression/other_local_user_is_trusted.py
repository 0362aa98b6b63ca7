"""Another user of the machine reads the status page (K61).

Only root can start a process as another user, so for any other user this checks just the permitted cases.
Control: everything runs as one user.
"""
import os
import subprocess
import sys

from harness import IS_CONTROL, Cluster, allocate_port, expect, run_scenario

OTHER_UID = 65534
FETCH_PROGRAM = "import http.client, sys; c = http.client.HTTPConnection(sys.argv[1]); c.request('GET', sys.argv[2]); print(c.getresponse().status)"


def check_scenario() -> None:
    page_address = f"127.0.0.1:{allocate_port()}"
    Cluster(1, [f"--http-listen={page_address}"])

    def fetch_status_code(path: str, user: int | None) -> int:
        return int(subprocess.check_output([sys.executable, "-c", FETCH_PROGRAM, page_address, path], user=user, cwd="/"))

    expect(fetch_status_code("/status.json", None) == 200, "the node's own user does not get the page")
    if IS_CONTROL or os.geteuid() != 0:
        return
    for path, expected in ("/status.json", 403), ("/debug/pprof/cmdline", 403), ("/health/live", 200):
        actual = fetch_status_code(path, OTHER_UID)
        expect(actual == expected, f"{path} for another user: expected {expected}, actual {actual}")


run_scenario(check_scenario)
