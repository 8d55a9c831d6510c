//! The child that compiles a tenant's calculator.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

fn filters(thread: &Path) -> u32 {
    let status = fs::read_to_string(thread.join("status")).unwrap();
    status
        .lines()
        .find_map(|it| it.strip_prefix("Seccomp_filters:"))
        .unwrap()
        .trim()
        .parse()
        .unwrap()
}

#[test]
fn each_of_its_threads_is_caged_before_it_reads_the_file() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof"));
    command.arg("compile-calculator").env("RAYON_NUM_THREADS", "2");
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let ours = filters(Path::new("/proc/thread-self"));
    let is_caged = (0..3000).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        let threads = fs::read_dir(format!("/proc/{}/task", child.id())).unwrap();
        threads.map(|it| filters(&it.unwrap().path())).eq([ours + 1; 3])
    });
    child.wait().unwrap();
    assert!(is_caged);
}
