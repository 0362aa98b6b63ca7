# A dump with `"a\"` was refused, and a hung dump was not reported

Both were found by testers.

**Cause and fix.** The splitter took a backslash between double quotes for an escape, also where `ANSI_QUOTES` makes that text a name. It now follows the mode, except in the rows of mydumper.
A read that a file system never answers left the status at `loading` with no cause. `waiting_for` now names the file after 5 s.

**Tests.** `TestANSIQuotedNameMayEndInBackslash`, `TestBlockedReadIsReported`. **Cost.** None.
