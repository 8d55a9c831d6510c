//! Each loss in the table of docs/recovery.md, and the command that stands beside it there.

use std::fs;
use std::path::Path;
use std::process::Command;

use shardproof_lab::cluster::Coordinator;

const MANUAL: &str = include_str!("../../../../../docs/recovery.md");

/// As the table names them.
pub const LOSSES: [&str; 3] = ["the metadata store", "the bucket", "both"];

fn exit_code(coordinator: &Coordinator, command: &str, backup: &Path) -> (Option<i32>, String) {
    let words = command.split(' ').skip(1);
    let output = Command::new(env!("CARGO_BIN_EXE_shardproof"))
        .args(words.map(|word| if word == "BACKUP" { backup } else { Path::new(word) }))
        .arg("--dir")
        .arg(&coordinator.disk)
        .output()
        .unwrap();
    (output.status.code(), format!("{command}: {output:?}"))
}

/// It must lack nothing.
pub fn back_up(coordinator: &Coordinator, backup: &Path) {
    let (code, said) = exit_code(coordinator, "shardproof backup --out BACKUP", backup);
    assert_eq!(code, Some(0), "{said}");
}

/// Backs a single coordinator up, inflicts the loss on all its cells, and follows the manual's steps.
pub async fn lose_and_restore(coordinator: &Coordinator, loss: &str) {
    let backup = coordinator.disk.with_file_name(format!("before the loss of {loss}"));
    back_up(coordinator, &backup);
    coordinator.process.kill();
    let others = fs::read_dir(coordinator.disk.join("cells")).into_iter().flatten();
    for cell in others.map(|it| it.unwrap().path()).chain([coordinator.disk.clone()]) {
        if loss != "the bucket" {
            fs::remove_file(cell.join("metadata.redb")).unwrap();
            fs::remove_file(cell.join("metadata.copy.redb")).unwrap();
        }
        if loss != "the metadata store" {
            fs::remove_dir_all(cell.join("blobs")).unwrap();
        }
    }

    let rows = MANUAL.lines().map(str::trim).skip_while(|row| !row.starts_with("| what is lost"));
    let rows = Vec::from_iter(rows);
    let own = rows.iter().position(|row| row.starts_with(&format!("| {loss}"))).unwrap();
    let command = rows[..=own].iter().rev().find_map(|row| row.split('`').nth(1)).unwrap();
    let mut outcome = exit_code(coordinator, command, &backup);
    // The coordinator has seen later marks than the backup has.
    if outcome.0 == Some(1) && loss != "the metadata store" {
        outcome = exit_code(coordinator, &format!("{command} --accept-loss"), &backup);
    }
    assert_eq!(outcome.0, Some(0), "{}", outcome.1);

    coordinator.process.restart().unwrap();
    let ready = async {
        let url = format!("{}/readyz", coordinator.api);
        while !reqwest::get(&url).await.is_ok_and(|it| it.status() == 200) {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), ready).await.unwrap();
}
