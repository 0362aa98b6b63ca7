# Status output with many tables

With 515 tables, `migrate status` printed a row for each during the load. Afterward it printed all names on one line of 15 kB, as did `wait`.

Each list now ends after ten items, with the number of the others. A load shows a bar, the remaining time and the number of complete tables.
A status with 20,000 items in every list is under 2,500 bytes (`TestStatusOfManyTablesHasTotalsAndShortLists`).

- The listed tables are those with the most remaining bytes, because they decide when the load ends. Listing the tables that are being read was
  rejected: the status has only committed bytes for each table, so a table in its first group looks idle.
- The CLI shortens the lists, not the server. `--json` and the status page are unchanged, and the response still grows with the tables.
- The repair command stays complete, because a shortened one would repair only some tables. Rehearsal findings and unmovable connections have their own limits, and each needs an action.
