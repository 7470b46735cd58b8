# A deleted working directory made a cluster refuse every jar

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** After the directory in which `cluster start` was typed had been deleted, every jar was refused with "Configuring the
model ended its process".

**Cause.** Child JVMs inherited the directory, and a JVM cannot start in a deleted one.

**Fix.** A child gets its parent's working directory by path, or the root if that is gone. This also covers a coordinator or
worker that was started by hand. Always using the root was rejected, because the `configure` of a jar of release 0.1.0 may read a
relative path.

**Test.** `ChildJvmTest`.

**Cost.** None.
