# A reboot beside an empty disk needs the operator

Open. Found by an independent model that compared the promises with those of 443ddc7.

Of three nodes, one loses its disk and another reboots before the first has rejoined. A majority has not rebooted and all machines are back, but no leader is elected. 443ddc7 does the same; its manual promised otherwise.

No fix was tried. The rebooted node may have an old disk, and the empty one has forgotten its acknowledgements, so a write that only those two had could be missing. Resuming would then lose it silently. `--trust-disk` resumes.

**Test.** `test/repro/open/progress/reboot_beside_empty_disk_needs_operator.py`.
