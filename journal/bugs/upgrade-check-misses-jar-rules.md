# The upgrade check missed most reasons for which a jar's run cannot continue

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** A jar with a delayed threshold, or with a call that is now refused, passed the check. Its run failed with rows up to
tick 33 of 201.

**Cause.** The check scanned the jars of 0.1.0 for corrected calls. It saw neither the rules that `configure` reports nor refused
calls, nor any jar of a later release.

**Fix.** [It refuses every jar's run with unsealed rows](upgrade-of-old-jar-run-drops-rows.md). Executing `configure` was
rejected: few coordinators hold the jar, and a refused call or another time zone may show only in a tick.

**Test.** `UpgradeCheckTest.refusesUnsealedRowsOfAJarWithoutReadingIt`.

**Cost.** None beyond that fix.
