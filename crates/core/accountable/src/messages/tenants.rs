//! The names that a tenant's jobs go by.

use alloc::{format, string::String};

/// No tenant's own name has a dot.
const SUFFIX: &str = ".spans";

/// A tenant's spans are jobs, numbered from 0 like its batches. This is their `tenant`.
pub fn spans_of(tenant: &str) -> String {
    format!("{tenant}{SUFFIX}")
}

/// The tenant that a job's `tenant` stands for, whether the job is a batch or a span.
pub fn owner_of(name: &str) -> &str {
    name.strip_suffix(SUFFIX).unwrap_or(name)
}
