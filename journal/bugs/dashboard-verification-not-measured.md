# The dashboard showed `not measured` for a verification event

**Found by** a review of the clients, by a model.

**Symptom.** The event seemed to have cost an unknown time.

**Cause.** The page's list of events without an interruption lacked the new type.

**Fix.** Its cell is empty.

**Test.** The last assertion of the dashboard's test of merged events.

**Cost.** None.
