# One rack held every copy of a graph file

**Found by** the independent test of the core, by a model.

**Symptom:** with three racks of four machines, the loss of one rack paused every run on a graph for good.

**Cause:** the placement of blobs ignored racks, and chose neighbours in the order of machine names.

**Fix:** if the first two machines of a blob share a rack, the third is in another. The leader repairs blobs that are in one rack,
and a trim confirms its copies by the same rule. Two racks survive the loss of one; requiring three would put every blob on the
machines of the smallest racks.

**Test:** `RackTest.storesNoGraphFileInOneRack` and `repairsGraphThatIsStoredInOneRack`.

**Cost:** a rack with few machines gets a copy of every blob until its disks are nearly full. An upgrade copies the blobs that are
in one rack.
