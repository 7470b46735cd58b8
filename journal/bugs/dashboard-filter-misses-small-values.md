# The dashboard's filter missed values below 0.001

**Found by** the independent test of the clients, by a model.

**Symptom.** `probability=0.0005` found no run with that value in its scenario.

**Cause.** It compared text, and the resolved scenario has `5.0E-4`.

**Fix.** A model's fractional numbers get one spelling on both sides. Integers keep their text, since they may have 64 bits.

**Test.** The filters in `test_dashboard.py`.

**Cost.** None.
