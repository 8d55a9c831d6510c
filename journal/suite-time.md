# Where does the suite's time go?

From cold it took 41.5 minutes on 32 cores, and should take under 40. Cargo runs the test programs one after another, so a program that leaves the machine idle costs all of its time.

| program | what it waited for | change | before | after |
|---|---|---|---|---|
| `crash_points` | Up to 130 crashes in a row. After each, the new leader gives the frozen workers 3 s to report. | Three clusters share each test's crash points. | 485 and 501 s | 193 s, and 233 s beside a build |
| `evm` | One test gave hundreds of verifiers to one process of the Solidity compiler. | Up to eight processes. | 165 and 166 s | 106 s |

Each figure is one run, and those after the change are from a machine with a load of 60 to 150. Every point still gets its crash, and every assertion is made on each cluster. One store now lives through a third as many crashes.

Running whole programs side by side would save more. We did not, since their load would make other tests' timeouts likelier.
