# A coordinator without a page upgraded while the others refused

**Found by** a review of the stored data after an upgrade, by a model.

**Symptom.** `UpgradeCheck` passed on a coordinator whose copy of a page of finished runs was missing or damaged. It then opened its commit log with the new release, while the
others reported "Nothing was changed" and sent the operator back to the earlier one. If most coordinators lacked the page, its runs' snapshots were not checked at all.

**Cause.** [The check of the snapshots](k8-snapshot-lost-before-rule-correction.md) logged an unreadable page and left it to the other coordinators, whose verdict it never learns.

**Fix.** The coordinator refuses too, and names the file to copy from another one. `TICKGRAPH_ACCEPT_LOST_SNAPSHOTS=1` skips the check, so a page that is lost everywhere does not
prevent the upgrade.

**Test.** `UpgradeCheckTest.refusesUnreadablePage`.

**Cost.** Such a coordinator needs that step even if the page's runs would have passed.
