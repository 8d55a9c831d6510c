# Many tenants with one circuit

**Problem.** In [the target's run](the-target.md#the-fifth-question), registering three circuits for 96 tenants took minutes. We thought that each registration made the keys again, and that workers might hold them once for each tenant.

**Both guesses were wrong.** A cell makes a file's keys once, and gives them to each tenant that sends the whole file. Keys are named by their content in the bucket and on a worker, and the scheduler knows a circuit by its cut key.

The leaders' logs showed tenants of one circuit ending one after another, about 2 s apart. Each read all the keys back from the store, to see that they were sound, and held the lock against making them twice meanwhile.
That run also registered each circuit in two cuts, and six cells with their own stores each made all six sets of keys.

| option | why not, or why |
|---|---|
| Skip the audit for keys that another tenant has. | A tenant would be told that a circuit is ready whose keys are lost, though its file could mend them. |
| Trust an audit for some minutes. | Registering again is the remedy for damage, and would do nothing in those minutes. |
| Audit side by side. | It reads as much, and the store's link is the limit. |
| **One audit counts for all who asked before it began.** | Tenants who arrive together cost one or two audits, and each call still finds all earlier damage. |

A tenant learns nothing new by this. It could already tell from the time that somebody has the very file which it sent.

The time that this saves was not measured.

**What is left.** Each tenant's R1CS is still converted by itself, side by side with the others. Cells share no keys.
