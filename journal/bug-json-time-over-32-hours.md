# A stored JSON TIME lost hours

Found by an independent model's test.

MySQL prints the hours modulo 32 only for a value that the statement has constructed, and the cluster did so for stored ones too. `Node.WrapsHours` now tells them apart. MySQL 8.4 also stores 100 hours as 76; the cluster stores 100.

**Test.** `TestLargeDocumentsKeepTheirTypes`.
