# KILL ended another node's connection

Script: `kill_ends_other_connection_with_same_id`. A known issue, reproduced by an independent model's test.

**Cause.** Each node counted from a random value, so two nodes could assign one ID.

**Fix.** The remainder of an ID modulo 16 is the rank of its node's address. `TestNodesAssignDisjointConnectionIDs` replaces the script, whose random search takes minutes.

**Remaining.** A membership change can shift the ranks. A connection from before it then shares its ID with a given later one with a probability of 2^-27.

**Cost.** IDs advance by 16, and wrap after 2^27 connections of a node.
