# The halo2 import lost a library's constraints in silence

**How it showed.** A halo2-base circuit of the `Prover` stage was imported if it also had a gate of its own, and 1,000 then passed for a number of eight bits.

**Found by.** An independent review of 5b42e6e.

**Cause.** The import refused only a circuit with no enabled gate at all.

**Fix.** It looks at each advice column. It refuses one whose assigned cells are all unconstrained, or mostly so while a gate on it is enabled nowhere. `Imported::allowing_unconstrained` overrides that.

**Test.** `for_the_prover_stage_beside_a_gate_of_ones_own` in `crates/frontends/halo2/tests/suite/refusals.rs`.
