# A DATETIME parameter beside a TIME kept its date

Found by an independent model's test.

JavaScript has no time type, so mysql2 sends a time of day as a DATETIME. MySQL converts it to the placeholder's type TIME. `ParameterContexts.Convert` converted only strings, so `opens = ?` missed the value that was just stored.

**Open.** `test/repro/open/answers/time_column_compared_with_datetime_parameter.py` shows it.
