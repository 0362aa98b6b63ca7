# ALTER TABLE ... ORDER BY did nothing to a keyless table

**Found by** an independent model's test (`alter_table_order_by_is_ignored.py`).

**Cause.** The clause was only validated. A later `AUTO_INCREMENT` key then numbered the rows in another order than MySQL.

**Fix.** A client's statement gets error 1235 if the table has rows and no key. InnoDB ignores the clause for other tables.

**Tests.** The script. **Cost.** That refusal. `INSERT ... SELECT ... ORDER BY` gives the order.
