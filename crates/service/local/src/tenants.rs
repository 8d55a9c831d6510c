//! The tenants that the benchmark acts as, for whom `shardproof configure` makes tokens.

/// The benchmark's faults leave alone the jobs of tenants whose names start with this.
pub const SPARED: &str = "clean";

/// The tenants that a cluster needs for runs with up to `count` of them: first those that rogues
/// spare, then as many that they do not.
pub fn tenant_names(count: usize) -> Vec<String> {
    let named = |prefix| (0..count).map(move |number| format!("{prefix}-{number}"));
    named(SPARED).chain(named("tenant")).collect()
}
