# An event that was due at its creation waited for the next second

**Found by** an independent model's test. With `DROP EVENT IF EXISTS; CREATE EVENT ... AT CURRENT_TIMESTAMP` every 300 ms, 3 or 4 of 8 jobs ran. MySQL runs all.

**Cause.** The scheduler woke only at whole seconds, and the next `DROP` came first.

**Fix.** A change of the catalog also wakes it, within 10 ms. A `DROP` within those milliseconds still wins, as it can in MySQL.

**Test.** `TestChangeOfTheCatalogEndsTheWaitForATick`. **Cost.** Up to 100 checks a second on a leader that commits, and none on an idle one.
