"""`cluster up` succeeds after a member was removed."""
import subprocess
import time

from harness import DIRECTORY, FIRST_PORT, IS_CONTROL, TRANSLOAD, WITNESS_DIRECTORY, expect, run_scenario


def run_transload(*arguments: str, check: bool = True) -> subprocess.CompletedProcess:
    return subprocess.run([TRANSLOAD, *arguments], check=check, capture_output=True, text=True, timeout=90)


def scenario() -> None:
    directory_flag = f"--data-dir={DIRECTORY}/cluster"
    up_arguments = ["cluster", "up", directory_flag, "--nodes=3", f"--base-port={FIRST_PORT}", "--", "--memory=512MiB", f"--witness-dir={WITNESS_DIRECTORY}"]
    try:
        run_transload(*up_arguments)
        if not IS_CONTROL:
            run_transload("member", "remove", f"127.0.0.1:{FIRST_PORT + 2}", f"--cluster=127.0.0.1:{FIRST_PORT}")
        time.sleep(2)
        run_transload("cluster", "down", directory_flag)
        result = run_transload(*up_arguments, check=False)
        expect(result.returncode == 0, result.stderr[-200:])
    finally:
        run_transload("cluster", "down", directory_flag, check=False)


run_scenario(scenario)
