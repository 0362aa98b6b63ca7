# The main job at full size

## The question for separate machines

On one host, the source and the nodes share their cores, and no byte crosses a link. So that run cannot say whether five nodes of 8 cores take over 1.5 TB from a source of 8 cores
within an hour, which machine or link limits them, whether a follower that loses its disk returns during the load, and whether the cluster then carries 6,000 tx/s.
The smallest cluster that answers it has six machines: five nodes, and the source with its application.
