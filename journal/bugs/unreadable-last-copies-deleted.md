# Intact blob files were deleted because they could not be opened

**Found by** the independent test of the operator's tools, by a model.

**Symptom:** after a start with the wrong file mode for 275 s, none of 24 blob files remained on any process.

**Cause:** the tenth failed read deleted the file, without evidence that its content was wrong or that another copy existed.

**Fix:** a read error never deletes a file. It is read again at least every 32 s, until it is readable, replaced or gone.

**Test:** `BlobTransferTest.keepsOnlyCopyThatIsUnreadableForLong`.

**Cost:** a file that stays unreadable keeps its disk space.
