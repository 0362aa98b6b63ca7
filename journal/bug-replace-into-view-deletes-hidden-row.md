# REPLACE through a view deleted a row outside it

**Found by** an independent model's test (`replace_into_view_deletes_hidden_row.py`).

**Cause.** The view's filter was evaluated only for the new row, and only with `CHECK OPTION`.

**Fix.** The filters of the view and of those below it are evaluated for each duplicate before its deletion. A hidden row gives error 3059.

**Tests.** The script, and `replace_through_views.txt`. **Cost.** None.
