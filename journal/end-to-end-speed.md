# End-to-end speed of commit 5697f68

The changes to the load, the comparison and the storage had each been timed alone. These runs compare whole builds, and none is left out.

## Takeover against 637b8e9

### Method

The machine had 32 cores and ran nothing else. Two schemas ran at once with the same build, on 16 cores each: `freight` beside `fragmented`, and `narrow` beside `many`.
Each MySQL 8.4 source had 4 cores and a buffer pool of an eighth of its data. Both sources used one disk. Five nodes on tmpfs and the application's clients shared the other 12 cores.

The builds alternated three times, the old one first. The leader was killed halfway through each load. A full `verify` followed each takeover, and all 24 were equal.
No long report ran on the source, and the nodes were not compared through SQL. Each run was this command of 5697f68's `bench`:

    bench --measures takeover --peers= --binaries LABEL=PATH --seed 41 --schemas SCHEMA --source-mb SIZE \
      --takeover-rate RATE --threads 32 --duration 8s --report-duration 0 --rounds 1 --redo-log 1G \
      --skip-node-comparison --node-argument=--memory=4GiB --directory /dev/shm --template-directory DIRECTORY

### Results

| Schema | `SIZE` | `RATE` | 637b8e9, MB/s | 5697f68, MB/s | Ratio of medians |
|---|---|---|---|---|---|
| `freight` | 1400 | 1000 | 55.0; 66.3; 40.6 | 113; 120; 112 | 2.05x |
| `fragmented` | 1200 | 600 | 42.5; 44.3; 36.3 | 111; 109; 100 | 2.56x |
| `many` | 1200 | 500 | 26.5; 35.6; 28.0 | 42.0; 41.5; 45.9 | 1.50x |
| `narrow` | 900 | 500 | 18.2; 21.4; 20.9 | 27.1; 24.7; 29.6 | 1.30x |

Times are seconds from the start. Every takeover ended within 0.1 s of its comparison.

| Schema, build | Leader killed | Loaded | Compared | CPU of all nodes, s/GB | Full `verify`, MB/s |
|---|---|---|---|---|---|
| `freight`, old | 5.0; 4.7; 5.5 | 11.6; 9.6; 12.7 | 25.3; 20.9; 34.2 | 70; 58; 112 | 122; 157; 93 |
| `freight`, new | 4.9; 4.9; 4.8 | 10.0; 9.7; 10.1 | 12.3; 11.6; 12.3 | 40; 41; 42 | 129; 157; 106 |
| `fragmented`, old | 6.5; 8.1; 9.8 | 12.8; 15.3; 17.3 | 28.2; 27.0; 33.0 | 98; 65; 85 | 117; 156; 104 |
| `fragmented`, new | 4.6; 4.9; 5.4 | 9.0; 9.6; 10.2 | 10.7; 11.0; 11.9 | 43; 41; 44 | 233; 283; 221 |
| `many`, old | 9.7; 8.6; 7.9 | 26.3; 19.5; 20.5 | 45.7; 34.0; 43.3 | 222; 161; 183 | 73; 92; 98 |
| `many`, new | 9.1; 8.3; 8.5 | 20.5; 20.3; 19.3 | 28.8; 29.1; 26.4 | 155; 142; 144 | 78; 78; 107 |
| `narrow`, old | 14.9; 12.1; 15.7 | 30.8; 26.3; 30.8 | 49.2; 42.0; 43.0 | 564; 505; 512 | 109; 117; 147 |
| `narrow`, new | 12.6; 12.7; 12.0 | 25.6; 27.4; 23.3 | 33.1; 36.3; 30.3 | 396; 437; 365 | 97; 94; 110 |

The application's baseline is the 4 s before the takeover. The source's CPU time is that above the baseline, in plain `SELECT`s of all tables.

| Schema, build | p99 before, ms | p99 during, ms | Source's CPU |
|---|---|---|---|
| `freight`, old | 10; 75; 11 | 79; 109; 63 | 2.84; 2.62; 3.25 |
| `freight`, new | 75; 73; 17 | 96; 63; 74 | 1.64; 1.48; 1.33 |
| `fragmented`, old | 16; 15; 18 | 117; 60; 38 | 2.90; 3.06; 3.26 |
| `fragmented`, new | 15; 22; 68 | 102; 100; 67 | 1.23; 1.25; 1.22 |
| `many`, old | 91; 70; 32 | 126; 124; 250 | 3.79; 3.62; 2.95 |
| `many`, new | 90; 92; 24 | 219; 225; 115 | 1.63; 2.05; 2.41 |
| `narrow`, old | 359; 249; 666 | 1,294; 1,245; 1,367 | Negative |
| `narrow`, new | 408; 128; 193 | 1,272; 1,326; 1,239 | Negative |

The application kept its rate except on `narrow`. There it reached 401, 422 and 331 tx/s with the old build, and 400, 373 and 414 with the new one. That makes the source's CPU figure invalid.
The nodes nearly saturated the cores that they shared with the clients, so the setup may be the cause.

### Conclusions

- Most of the gain is the shorter comparison after the load. The load's own times overlap, except on `fragmented`.
- The application's p99 did not improve. Its baseline is too noisy for a ratio.
- The full `verify` of `narrow` got slower, and its median node CPU rose from 68 to 100 s/GB. The [deferred compactions](load-compaction.md) are the suspect. If so, a part of the takeover's CPU gain is only postponed.

These limits are inferred from each process's CPU time in each second, not from profiles:

- The nodes' CPU limits `narrow`. During the load the leader uses about 3.5 cores and each follower about 2, so the followers are the larger part.
- `many` costs the nodes 3.5 times as much CPU for each GB as `freight`. It still needs 7 to 9 s after the load.
- `freight` and `fragmented` saturate no CPU: the source peaks at 3 of its 4 cores. The start, the leader's death and the comparison take about 5 of their 12 s, so larger data may give other ratios.

## `orders` beyond memory against 26026d2

[beyond-memory.md](beyond-memory.md) could not exclude a regression. Two comparisons ran in turn on an idle machine, each with five alternated rounds:

    bench --measures orders --orders 600000 --nodes 1 --leader-cores 4 --node-memory-mib 640 \
      --buffer-pool 192M --threads 48 --duration 10s --warm-up 4s --rounds 5 --binaries ...

The first used seed 41, listed the new build first, included one MySQL and skipped the final check. The second used seed 42, listed the old build first and took CPU profiles. Its final checks passed.
All systems had the same 4 cores, so one's compactions could overlap another's run.

| Comparison, system | tx/s | Median | CPU µs/tx | p99, ms | KB read for each tx |
|---|---|---|---|---|---|
| 1, 5697f68 | 2,525; 1,744; 3,602; 2,887; 3,421 | 2,887 | 1,392; 1,989; 953; 1,198; 1,008 | 63; 106; 49; 68; 53 | 18; 57; 23; 38; 14 |
| 1, 26026d2 | 2,841; 2,432; 1,984; 1,693; 1,518 | 1,984 | 1,115; 1,320; 1,699; 1,876; 2,281 | 56; 62; 70; 85; 93 | 36; 49; 44; 45; 36 |
| 1, MySQL | 3,121; 2,553; 2,547; 2,791; 2,897 | 2,791 | 1,131; 1,314; 1,258; 1,241; 1,168 | 184; 180; 207; 239; 247 | 65 in each |
| 2, 5697f68 | 2,205; 1,823; 3,670; 2,632; 1,756 | 2,205 | 1,590; 1,934; 938; 1,320; 2,020 | 69; 88; 52; 81; 92 | 27; 36; 25; 31; 37 |
| 2, 26026d2 | 2,802; 2,121; 2,608; 2,045; 2,050 | 2,121 | 1,200; 1,387; 1,284; 1,458; 1,643 | 55; 71; 60; 79; 77 | 31; 44; 37; 40; 52 |

- The ratios of medians are 1.46x and 1.04x, and 1.03x against MySQL. Each build varies by about a factor of two, so these runs show neither an overall regression nor a gain.
- In the first two rounds of both comparisons, the new build was slower: 0.72x to 0.89x. Its rate then doubled in the third round, both times. That fits a cycle of L0 compactions, but the sublevels were not recorded.
- Inserting the initial rows took 81 and 88 s, against 67 and 70 s for the old build. The systems did that concurrently on shared cores. The cause is unknown.
- In its last run, at 1,756 tx/s, the new build spent 18% of its CPU time in Pebble's `readFilterBlock`, 12% in `readDataBlock` and 17% in background garbage collection. The old build spent 20% in `readDataBlock`, and under 9% in each of the other two.

So filter blocks probably miss the block cache. Keeping them cached and lowering the L0 threshold are the next things to try, in runs long enough for several compactions.
