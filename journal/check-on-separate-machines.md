# The check on separate machines, with data beyond the page cache

Earlier runs of `checktakeover` had all data in the page cache. Here a filled tmpfs left each node 1.2 GB for its process and its cache. [docs/reference/guarantees.md](../docs/internals/testing.md#last-run) has the last attempt.

| Attempt | Nodes; tx/s | Result |
|---|---|---|
| 1, commit f1c1216 | 2 cores; 2,500 | No cutover. The lag grew to 324,000 transactions, and then the source's disk was full. The data checks did not run. |
| 2, commit ff8b534 | 8 cores; 2,000 | The program began before the nodes had started. |
| 3 | The same | A power loss was injected after its phase, and broke a connection of the final comparison. The status also showed a false report, described below. |
| 4 | The same | No violation. |

## Index builds stop the stream

In attempt 1, a goroutine dump showed the stream inside `schemachange.Execute`, building an index. The check creates or drops one every 2 s. MySQL built it in a buffer pool of 8 GB on 8 cores, beside its other
transactions. The cluster reads the table from disk on 2 cores, and applies nothing meanwhile. Between builds the stream applied about 3,000 tx/s.

This is not fixed: the later attempts had more cores and a lower rate. A fix would build a non-unique index beside the stream, and cancel the build when a later transaction drops the index.

## A false report of writes on the old source

In attempt 3, the status listed 12 transactions as written only on the source, 4 s after the cutover. They had the cluster's own UUID, and the nodes had them. The leader had compared the source's GTID set
with its applied state, which can be behind what the reverse stream has delivered. It now waits for a barrier before it reports a difference. No test reproduces this race.
