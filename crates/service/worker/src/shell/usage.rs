//! What this process has used, by the operating system's account.

use rustix::time::{ClockId, clock_gettime};

pub(super) fn cpu_us() -> u64 {
    let spent = std::time::Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    spent.unwrap_or_default().as_micros() as u64
}

/// `None` where there is no `/proc`.
pub(super) fn peak_memory_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
    kib.parse::<u64>().ok().map(|kib| kib << 10)
}
