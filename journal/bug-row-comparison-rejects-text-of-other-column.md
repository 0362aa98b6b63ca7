# A row comparison checked each literal against every column

**Found by** an independent model's test (`row_comparison_rejects_text_of_other_column.py`).

**Cause.** `checkConversions` found its operands by the pointer of their type, which the plan cache shares among literals.

**Fix.** Comparators pass the indexes of their operands.

`TestPlanWithLiteralsIsCached` relied on this bug to get a statement that is planned with its literals. It now uses a `BETWEEN`, with the same assertions.

**Tests.** The script. **Cost.** None.
