# Long texts broke the dashboard's layout

**Found by** the independent test of release 0.3.0, by a model.

**Symptom.** A long run name split the state badge inside its word. A stack trace pushed the events' last columns out of view, and so did
a long worker or machine name in its table.

**Cause.** Badges inherited the wrapping of names, whereas table cells could not wrap within a word.

**Fix.** No badge wraps, and every cell with a user's text does. A stack trace keeps its lines and scrolls within its cell.

**Test.** `test_long_name_leaves_the_badges_whole`, `test_long_texts_leave_every_column_visible` in `test_dashboard_display.py`.

**Cost.** None.
