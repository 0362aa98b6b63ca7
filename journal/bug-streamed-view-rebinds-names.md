# Streamed views changed their meaning

Found by an independent model's test.

MySQL resolves a view's names once, and the cluster at each use, so a later ADD COLUMN changed or broke a view.

**Fix** (`stream/view_names.go`). Before DDL adds a column that a view's text could mean (an unqualified name, NATURAL or TABLE), the view is invalidated, and its copy has the source's resolved text. So is a new view over an invalid table. A table's copy also replaces the views on it.

**Tried first.** Invalidating every streamed view was simpler, but left each new view unreadable until the next copy, which can be hours away.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
