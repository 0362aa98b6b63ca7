# The cost of the fixes since 96ea947

This compares `96ea947` (before) with `de99e2c4` (after). Nothing was tuned. The machine, the method and the command are those of the [first series of the earlier comparison](cost-of-the-correctness-fixes.md#first-series), without the catch-up. The client writes ran in a series of their own.

| | Before 1 | After 1 | Before 2 | After 2 | Before 3 | After 3 | Medians |
|---|---|---|---|---|---|---|---|
| Loaded after, s | 7.80 | 7.04 | 9.37 | 8.69 | 8.47 | 7.95 | 8.47, 7.95 |
| Takeover of 1 GB until a cutover may begin, s | 9.96 | 14.1 | 11.0 | 17.3 | 9.89 | 15.3 | 9.96, 15.3 |
| Source's CPU for it, s/GB | 11.3 | 17.3 | 12.6 | 19.3 | 11.1 | 19.4 | 11.3, 19.3 |
| CPU of all nodes for it, s/GB | 65.9 | 55.7 | 41.5 | 66.2 | 39.8 | 58.3 | 41.5, 58.3 |
| Application's p99 meanwhile, ms | 67.1 | 81.9 | 39.3 | 44.6 | 62.7 | 36.4 | 62.7, 44.6 |
| `migrate verify`, s | 5.44 | 4.03 | 4.42 | 5.03 | 4.40 | 4.43 | 4.42, 4.43 |
| `oltp_write_only`, tx/s | 12,212 | 14,292 | 14,440 | 14,525 | 14,755 | 14,630 | 14,440, 14,525 |
| `oltp_write_only`, p99, ms | 12.1 | 9.56 | 9.39 | 9.22 | 9.06 | 9.06 | 9.39, 9.22 |

- **The takeover takes about 55% longer,** and the source spends about 70% more CPU on it. The load is unchanged. The difference is the second read of every table, and the 3 s before it starts.
- **Client writes** show no difference.
- An earlier series, with `e39cd98b` on a busier host, gave 10.2 and 17.5 s for the takeover, and 3 to 15% fewer client writes.
- Not measured: the catch-up, the freeze, the rollback, reads, and any single fix.
