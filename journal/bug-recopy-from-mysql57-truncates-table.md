# A recopy from MySQL 5.7 truncated a table

Found by an independent model's test.

During a copying ALTER, `verify` reported a false difference, and `recopy` replaced the table with a part of it. [The same bug of the load](bug-copying-alter-truncates-load-from-mysql57.md) has the cause, the fix and the tests.
