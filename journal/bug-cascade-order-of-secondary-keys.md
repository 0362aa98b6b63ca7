# Cascades through two secondary keys ran in another order than on the source

Found by a developer, from reading, and then reproduced on real processes.

**Symptom.** A parent had a SET NULL on one unique key and a CASCADE on another, which was added later. The source kept a grandchild that the cluster deleted.

**Cause.** InnoDB runs actions index by index, and appends a new index to its list. The definition, which the stream followed, sorts NOT NULL unique keys first.

**Fix.** The order in the source's memory cannot be read, but it equals the definition's if the index IDs are in that order too. `stream/cascade_order.go` finds the pairs of foreign keys in which one action, or one that it causes, updates a column by which the other finds its rows. Only for such a parent does it read the IDs. If their order differs or is hidden, a change that triggers both actions has the children copied again.

**Test.** `TestCascadesThroughTwoSecondaryKeys`, which also requires no copy for indexes in the usual order.

**Cost.** Repeated copies for such a schema, until the parent is rebuilt on the source, as the status says.
