# Overlapping grants gave other access than on the source

**Found by** an independent model's test. After a cutover, a login could `DELETE` although the source had denied it.

**Cause.** Under an active role, the cluster combined the most specific pattern of the account and of each role. MySQL merges their grants by name, and uses the name without wildcards, or else the first matching pattern in byte order.
Of two matching networks in CIDR notation, MySQL 8.0.28 and 8.4 select the shorter prefix, and either before one with a mask.

**Fix.** Both follow MySQL. In 120 random sets of grants, the cluster now equals 8.4 and 8.0.28. 8.0.21 differed from those in 71, because it combines all patterns, so the cluster does that below 8.0.28.
No release between the two was tested.

**Remaining.** MySQL orders `127.0.0._` and `127.0.0.%` by their creation.

**Tests.** `testPatternsUnderRole`, which also runs on MySQL; `TestPatternsUnderARoleDependOnTheVersion`, `TestMatchOrdersNetworksAsMySQLDoes`. **Cost.** Such an account can have other access after the upgrade.
