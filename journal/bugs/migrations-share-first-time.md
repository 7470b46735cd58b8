# Consecutive migrations all had the first one's time

**Found by** the independent test of release 0.3.0, by a model.

**Symptom.** The dashboard put migrations that were hours apart in one row, with one time and one marker.

**Cause.** A row took every migration until another kind of event, and showed the time of its first event.

**Fix.** A gap of 60 s starts a new row, and every row shows its first and last time if they differ.

**Test.** `test_migrations_have_their_own_times` in `test_dashboard_display.py`.

**Cost.** None.
