# After MySQL 5.7 or 8.0.21, a placeholder kept an earlier numeric type

**Found by** an independent model's test.

**Showed.** After an execution with 123, `DELETE ... WHERE code = ?` with `'abc'` deleted every row whose code is no number. After a `DOUBLE`, an ID above 2^53 selected its neighbor.

**Cause.** MySQL keeps a placeholder's type only from 8.0.22 on. The cluster applied that history at every `transload_mysql_version`.

**Fix.** Below 80022, a statement has no history.

**Siblings.** [User variables](bug-user-variable-keeps-type-after-earlier-mysql.md). Of 2,500 generated sequences of executions, 264 differed from 5.7.20, and 96 did after this fix.
All of those had [a text parameter in arithmetic](bug-text-parameter-is-exact-after-earlier-mysql.md).

**Tests.** `TestPlaceholderHasCurrentTypeBeforeMySQL8022`; the tester's script passes with both sources. **Cost.** None.
