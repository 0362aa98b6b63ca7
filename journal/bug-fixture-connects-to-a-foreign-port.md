# A fixture connected to a port that its test did not own

Found by a developer model, when `TestStoredDataOpens/format-1` failed once on a busy host.

**Cause.** That fixture's migration is completed but not finished, so the node connects to its source's port, 15841. Another test had reserved that port. The other ten fixtures are finished and connect to nothing.

**Fix.** The test reserves the port, and waits if another test holds it. The product is unchanged, so there is no cost.
