//! Which kernels a test runs on, so that none is left out in silence.

use std::any::type_name;
use std::io::{Write, stderr};
use std::sync::LazyLock;

use shardproof_kernels::{Kernel, Packed, Pass};

/// Each kernel that needs more than any processor has, and the flag by which Linux shows it.
const OPTIONAL: [(&str, &str); 2] = [("ifma", "avx512ifma"), ("avx2", "avx2")];

/// Fails if the processor has a kernel's instructions and the kernel does not run. Linux is asked,
/// because the library's own detection is under test.
pub fn every_kernel() -> Vec<Kernel> {
    static CHECKED: LazyLock<Vec<Kernel>> = LazyLock::new(|| {
        let kernels = Kernel::available();
        let processor = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
        for (name, flag) in OPTIONAL {
            let module = format!("::{name}::");
            if kernels.iter().all(|kernel| !kernel.run(Vector).contains(&module)) {
                let is_listed = processor.split_whitespace().any(|word| word == flag);
                assert!(
                    !is_listed,
                    "this processor has {flag}, and the {name} kernel does not run"
                );
                // The test harness would hide `eprintln!` in a test that passes.
                let notice =
                    format!("SKIPPED: the {name} kernel, as this processor lacks {flag}\n");
                stderr().write_all(notice.as_bytes()).unwrap();
            }
        }
        kernels
    });
    CHECKED.clone()
}

/// Names the type that a kernel really computes with.
struct Vector;

impl Pass for Vector {
    type Output = &'static str;

    fn run<P: Packed>(self) -> &'static str {
        type_name::<P>()
    }
}
