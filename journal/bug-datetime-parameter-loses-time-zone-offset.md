# A DATETIME parameter lost its time zone offset

**Found by** an independent model's test (`datetime_parameter_loses_time_zone_offset.py`).

**Cause.** The decoder ignored the last two bytes of the 13-byte form.

**Fix.** They become the offset of the parameter's text.

**Tests.** The script. **Cost.** None.
