# Two slow runs that nobody had explained

**Found by** a reading of the journal. Neither breaks a promise, so neither has a fix or a test.

**[Two uploads took 18 and 41 s](../witness-path.md#what-is-left)** where 3 was usual. That was a trial of an allowance of 16 MiB, which was dropped, at a load of over 110 on 32 cores. Its logs are gone, so the cause stays unknown.

**[A damaged Noir program was stopped after 8 s](../reviews/noir.md).** Noir's unconstrained code may loop for as long as it likes, so one changed byte can make a program that never ends. We did not trace that one.
Only a tenant's own commands run Noir's solver, on its own machine. No coordinator or worker does, and a bound on steps would refuse some true programs.
