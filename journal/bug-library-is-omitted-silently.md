# A library of MySQL 9 was omitted without notice

Found by an independent model's test on 9.6. Nothing listed these objects. The checks before a start and a cutover now report each as an omission.

It was checked on 9.6 with a script, and has no test in the repository, because CI installs no MySQL 9.
