# Sustained writes and a rebuild on separate disks

## Question

Three nodes shared one disk of a machine with 32 cores, under 6,000 offered write transactions per second with rows of 3.75 KB.
Ten seconds into a follower's rebuild, the traffic [fell to between 1,000 and 2,700 tx/s](scale-runs.md). A sustained run reached only 1,820 tx/s.

Is the cause the product or the shared disk? One machine cannot tell, because its disk takes the writes of all three nodes.
The smallest setup that can has three machines of 8 cores for the nodes, and one for the clients.

1. Does the cluster hold 6,000 tx/s and 20,000 reads/s on 2,000 connections for some minutes, with a commit p99 under 50 ms and no decay?
2. Does the rebuild of an empty follower reach 280 MB/s, while that p99 at most doubles?
