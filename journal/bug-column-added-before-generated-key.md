# A column was placed before a generated primary key

Found by an independent model's test.

MySQL keeps an invisible `my_row_id` first despite FIRST, and rows events match columns by position, so values were swapped. `keepGeneratedKeyFirst` does the same for added and moved columns. Tried on MySQL 8.4: a visible, signed or renamed column is not moved.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
