# The dashboard showed an earlier cluster's curves

**Found by** the independent test of the fixes, by a model.

**Symptom.** After a sign-in to a new cluster at the same address, an open tab showed the curves and seeds of the earlier
cluster's run with the same id.

**Cause.** The caches are keyed by run id, and only signing out cleared them.

**Fix.** Signing in reloads a page that has shown a cluster.

**Test.** `test_page_keeps_no_data_across_a_sign_in`.

**Cost.** None.
