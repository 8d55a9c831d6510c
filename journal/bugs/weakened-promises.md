| A liar whose key is damaged is not paid, but a market could pay its `unchecked` lines. | Nobody pays them. [A second receipt](bugs/unchecked-work-is-never-paid.md) pays those that are cleared. |
| No worker spoils a proof unnamed, but three known issues say that one can. | The promise. Each of the three has lost the slice or the signature, and has a test that is expected to fail. |
