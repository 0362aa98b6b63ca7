"""Two old disks of five lose acknowledged writes if they run on new machines whose `--peers` is as old (P7).

It is two_old_disks_from_before_growth_lose_writes.py without the update of `--peers`. The election must end within its partition.
"""
# Depends on timing.
import runpy
import sys
from pathlib import Path

sys.argv.append("--old-peers")
runpy.run_path(str(Path(__file__).parents[2] / "regression/two_old_disks_from_before_growth_lose_writes.py"))
