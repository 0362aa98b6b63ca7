# After MySQL 5.7 or 8.0.21, a routine stored a user variable in its first type

**Found by** an independent model's test.

**Showed.** After `SET @amount = 20; CALL pay(); SET @amount = 19.49; CALL pay()`, the second row had 19.00. The source stores 19.49. `PREPARE` did the same.

**Cause.** MySQL keeps the first type only from 8.0.22 on, which resolves a statement once. The cluster kept it at every `transload_mysql_version`.

**Fix.** Below 80022, each execution reads the current type.

**Siblings.** Triggers and stored functions use the same code. The types of placeholders already depended on the version.

**Tests.** `TestUserVariableHasCurrentTypeBeforeMySQL8022`; the tester's script passes with both sources. **Cost.** A new plan when a variable changes its type.
