# Preparing entries before their apply

The apply goroutine was 97% busy on a leader with 16 cores. Decompressing the entry and compressing its rows depend on no state, so a goroutine now does both while the entry awaits its commit.
