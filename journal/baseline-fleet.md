# The figures that need 256 distant cores

Four of this round's figures are stated for 256 cores at real distances. One machine has 32, so it cannot give them.

1. **How long does a job of 2^25 gates take in the plain layout,** alone and at 0.55 a second under faults? That shows what the barriers and the scheduler gained, with nothing from fewer rows.
2. **How long from a Python client's inputs to the proof?**
3. **Do 2^30 gates go into one proof within 90 s,** with a straggler and a liar?
4. **What does 80150ee carry on a quarter of the target's fleet?**

One fleet serves the four in turn, and is started only once the circuits are being registered.
