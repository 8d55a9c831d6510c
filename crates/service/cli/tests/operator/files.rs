//! No command replaces or half writes a secret or a setup, or acts on another service than it was given.

#[path = "../common/preload.rs"]
mod preload;

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{XattrFlags, getxattr, setxattr};
use shardproof_lab::process::{Launch, Process};

use crate::common::Folder;
use crate::rig::until;

const BINARY: &str = env!("CARGO_BIN_EXE_shardproof");
const CONFIGURE: &str = "configure --hosts localhost --tenants tollgate --out config";

fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// As on a full disk.
fn run_unable_to_write(folder: &Folder, words: &str) {
    let script = format!("trap '' XFSZ; ulimit -f 0; exec {BINARY} {words}");
    let output = Command::new("bash").args(["-c", &script]).current_dir(folder.path("")).output();
    assert_eq!(output.unwrap().status.code(), Some(2), "{words}");
}

fn run_with_umask(folder: &Folder, umask: &str, words: &str) {
    let script = format!("umask {umask}; exec {BINARY} {words}");
    let output = Command::new("bash").args(["-c", &script]).current_dir(folder.path("")).output();
    assert!(output.as_ref().unwrap().status.success(), "{output:?}");
}

#[test]
fn configure_leaves_nothing_if_it_fails_and_replaces_no_file() {
    let (folder, kept) = (Folder::new(), ["ca.key", "coordinator.pem", "tenants.hashed.toml"]);
    run_unable_to_write(&folder, CONFIGURE);
    for name in kept {
        folder.run(0, CONFIGURE);
        let mut before = contents(&folder.path("config"));
        before.retain(|path, _| path.ends_with(name) || fs::remove_file(path).is_err());
        folder.run(2, CONFIGURE);
        assert_eq!(contents(&folder.path("config")), before);
        fs::remove_file(folder.path("config").join(name)).unwrap();
    }
}

/// Kills its process before the rename that `$RENAMES` counts to.
const KILLER: &str = r#"
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
int rename(const char *from, const char *to) {
    static int count;
    if (++count == atoi(getenv("RENAMES"))) raise(SIGKILL);
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"#;

/// Whether the command got as far as that rename.
fn is_killed_at(folder: &Folder, killer: &str, renames: usize, words: &str) -> bool {
    let mut command = Command::new(BINARY);
    command.env("LD_PRELOAD", killer).env("RENAMES", renames.to_string());
    command
        .args(words.split(' '))
        .current_dir(folder.path(""))
        .output()
        .unwrap()
        .status
        .code()
        .is_none()
}

#[tokio::test]
async fn configure_and_up_start_afresh_where_a_killed_one_left_some_secrets() {
    let (folder, configure) =
        (Folder::new(), "configure --hosts localhost --out up/config --tenants");
    let (killer, config) = (preload::library(&folder, KILLER), folder.path("up/config"));
    let is_killed = |at| is_killed_at(&folder, &killer, at, &format!("{configure} earlier"));
    let mut last = 0;
    for at in (1..).take_while(|&at| is_killed(at)) {
        folder.run(0, &format!("{configure} later"));
        assert_eq!(contents(&config).len(), 7);
        let listed = folder.run(0, "token list --tenants up/config/tenants.hashed.toml");
        assert!(listed["tenants"]["later"].is_array() && listed["tenants"]["earlier"].is_null());
        fs::remove_dir_all(&config).unwrap();
        last = at;
    }

    fs::remove_dir_all(&config).unwrap();
    assert!(is_killed(last) && config.join("ca.key").exists());
    fs::write(config.join("ca.key"), "another cluster's").unwrap();
    folder.run(2, &format!("{configure} later"));
    assert_eq!(fs::read_to_string(config.join("ca.key")).unwrap(), "another cluster's");

    fs::remove_dir_all(&config).unwrap();
    assert!(is_killed(last));
    until_it_is_up(&folder, &up(&folder, "--gates 2^4").start().unwrap()).await;
}

#[test]
fn certify_never_parts_a_certificate_from_its_key() {
    let (folder, certify) = (Folder::new(), "certify --dir config --hosts localhost");
    folder.run(0, CONFIGURE);
    let mut before = contents(&folder.path("config"));
    run_unable_to_write(&folder, certify);
    before.retain(|path, _| !path.ends_with("coordinator.key") || fs::remove_file(path).is_err());
    folder.run(2, certify);
    assert_eq!(contents(&folder.path("config")), before);
    fs::remove_file(folder.path("config/coordinator.pem")).unwrap();
    assert_eq!(folder.run(0, certify)["written"][1], "coordinator.key");
    fs::copy(folder.path("config/coordinator.key"), folder.path("config/ca.key")).unwrap();
    folder.run(2, certify);
}

#[test]
fn a_renewed_certificate_can_be_read_by_a_coordinator_of_another_user() {
    let folder = Folder::new();
    folder.run(0, CONFIGURE);
    run_with_umask(&folder, "077", "certify --dir config --hosts localhost");
    assert_eq!(folder.path("config/coordinator.pem").metadata().unwrap().mode() & 0o777, 0o644);
}

#[test]
fn a_setup_is_written_whole_and_never_replaced() {
    let (folder, setup) = (Folder::new(), "setup --gates 2^4 --out srs --insecure-seed");
    run_unable_to_write(&folder, &format!("{setup} 1"));
    assert!(contents(&folder.path("")).is_empty());
    folder.run(0, &format!("{setup} 1"));
    let before = contents(&folder.path(""));
    folder.run(0, &format!("{setup} 1"));
    folder.run(2, &format!("{setup} 2"));
    assert_eq!(contents(&folder.path("")), before);
}

#[test]
fn keygen_adds_what_is_missing_and_replaces_nothing() {
    let folder = Folder::new();
    let keygen = |status, made: &str, out: &str| {
        folder.run(status, &format!("keygen --srs srs --circuit {made}/circuit --out {out}"))
    };
    folder.run(0, "setup --gates 2^4 --out srs --insecure-seed 1");
    for seed in [1, 2] {
        folder.run(0, &format!("generate --kind random --gates 2^4 --seed {seed} --out {seed}"));
    }
    keygen(0, "1", "keys");
    let before = ["keys", "1"].map(|name| contents(&folder.path(name)));
    keygen(2, "2", "keys");
    keygen(2, "2", "1");
    fs::write(folder.path("keys/setup"), "a larger one").unwrap();
    keygen(2, "1", "keys");
    fs::remove_file(folder.path("keys/setup")).unwrap();
    keygen(0, "1", "keys");
    assert_eq!(["keys", "1"].map(|name| contents(&folder.path(name))), before);
    keygen(0, "1", "1");
}

#[test]
fn token_commands_that_race_all_take_effect() {
    let folder = Folder::new();
    folder.run(0, CONFIGURE);
    let token =
        |words: &str| folder.run(0, &format!("token {words} --tenants config/tenants.hashed.toml"));
    let add_and_revoke = || {
        let [kept, leaked] = [(); 2].map(|()| token("add --tenant new")["hash"].take());
        token(&format!("revoke {}", leaked.as_str().unwrap()));
        kept
    };
    let kept = std::thread::scope(|scope| {
        [(); 24].map(|()| scope.spawn(add_and_revoke)).map(|thread| thread.join().unwrap())
    });
    let listed = token("list")["tenants"]["new"].take();
    let listed = listed.as_array().unwrap();
    assert!(listed.len() == kept.len() && kept.iter().all(|hash| listed.contains(hash)));
}

#[test]
fn a_changed_tenants_file_reaches_all_who_read_the_old_one() {
    let (folder, name) = (Folder::new(), "system.posix_acl_access");
    let (file, add) = (
        folder.path("config/tenants.hashed.toml"),
        "token add --market --tenants config/tenants.hashed.toml",
    );
    folder.run(0, CONFIGURE);
    fs::hard_link(&file, folder.path("link")).unwrap();
    // A mount of the file alone holds on to its inode in the same way.
    let mounted = fs::File::open(&file).unwrap();
    let all_agree = || {
        let through_mount = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&mounted));
        let all =
            [&file, &folder.path("link"), &through_mount.into()].map(|it| fs::read(it).unwrap());
        assert!(all[0] == all[1] && all[0] == all[2]);
        String::from_utf8(all[0].clone()).unwrap()
    };
    let before = all_agree();
    folder.run(0, add);
    let added = all_agree();
    let hash =
        added.split('"').find(|it| it.starts_with("sha256:") && !before.contains(it)).unwrap();
    folder.run(0, &format!("token revoke {hash} --tenants link"));
    assert!(!all_agree().contains(hash));

    // As a command leaves it that was killed half way.
    fs::rename(&file, file.with_added_extension("rewritten")).unwrap();
    fs::write(&file, &added).unwrap();
    folder.run(0, add);
    assert!(all_agree().contains(hash));
    fs::rename(&file, file.with_added_extension("rewritten")).unwrap();
    fs::write(&file, &added).unwrap();
    fs::File::open(&file).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    folder.run(0, &format!("token revoke {hash} --tenants link"));
    folder.run(0, add);
    assert!(!all_agree().contains(hash), "the killed command's copy undid a revocation");

    // As `setfacl -m u:1:r` leaves it: a version, and then each entry's tag, rights and user.
    let words = [2, 0x6_0001, !0, 0x4_0002, 1, 0x4, !0, 0x4_0010, !0, 0x20, !0];
    let acl = words.map(u32::to_le_bytes).concat();
    if let Err(error) = setxattr(&file, name, &acl, XattrFlags::empty()) {
        // Not `eprintln`, which the harness hides for a test that passes.
        return writeln!(std::io::stderr(), "SKIPPED: this file system keeps no ACL: {error}")
            .unwrap();
    }
    folder.run(0, add);
    let mut kept = vec![0; acl.len()];
    getxattr(&file, name, &mut kept[..]).unwrap();
    assert_eq!(kept, acl);
}

fn up(folder: &Folder, flags: &str) -> Launch {
    let launch = Launch::new(BINARY, folder.path("up.log")).args(["up", "--workers", "1"]);
    launch.flag("--dir", folder.path("up")).args(flags.split(' '))
}

async fn until_it_is_up(folder: &Folder, up: &Process) {
    until("the cluster", async || {
        assert!(up.is_running(), "{}", up.last_words());
        folder.path("up/tenant.env").exists()
    })
    .await;
}

#[tokio::test]
async fn up_keeps_to_its_own_folder_whatever_the_shell_has_set() {
    let (folder, production) = (Folder::new(), "http://127.0.0.1:1");
    let launch = up(&folder, "--gates 2^4").env("SHARDPROOF_ETCD", production);
    let launch = launch.env("SHARDPROOF_S3", production).env("SHARDPROOF_TICKET", "missing");
    let up = launch.env("SHARDPROOF_SEEN_MARKS", folder.path("marks").to_string_lossy()).start();
    until_it_is_up(&folder, &up.unwrap()).await;
    assert!(!folder.path("marks").exists());
}

#[tokio::test]
async fn up_starts_again_after_a_token_was_added_and_a_backup_refused() {
    let folder = Folder::new();
    let up = up(&folder, "--gates 2^4").start().unwrap();
    until_it_is_up(&folder, &up).await;
    folder.run(0, "token add --tenant new --tenants up/config/tenants.toml");
    let listed = fs::read_to_string(folder.path("up/config/tenants.toml")).unwrap();
    let by_hand = listed.replacen('[', &format!("[\"{}\", ", "x".repeat(40)), 1);
    assert!(by_hand.contains("operators = [\"x"), "{by_hand}");
    fs::write(folder.path("up/config/tenants.toml"), by_hand).unwrap();

    fs::create_dir(folder.path("shared")).unwrap();
    fs::write(folder.path("shared/file"), "theirs").unwrap();
    fs::set_permissions(folder.path("shared"), fs::Permissions::from_mode(0o777)).unwrap();
    up.terminate();
    until("its end", async || !up.is_running()).await;
    folder.run(2, "backup --dir up/coordinator-0 --out shared");
    assert_eq!(folder.path("shared").metadata().unwrap().mode() & 0o777, 0o777);
    fs::create_dir_all(folder.path("disk/lost+found")).unwrap();
    run_with_umask(&folder, "022", "backup --dir up/coordinator-0 --out disk");
    assert_eq!(folder.path("disk/records").metadata().unwrap().mode() & 0o077, 0);

    for has_new_secrets in [false, true] {
        if has_new_secrets {
            up.terminate();
            until("its end", async || !up.is_running()).await;
            fs::remove_dir_all(folder.path("up/config")).unwrap();
        }
        fs::remove_file(folder.path("up/tenant.env")).unwrap();
        up.restart().unwrap();
        until_it_is_up(&folder, &up).await;
    }
}

#[tokio::test]
async fn up_does_not_start_empty_stores_beside_those_that_its_folder_has() {
    for (first, second) in [(1, 2), (2, 1)] {
        let folder = Folder::new();
        let start =
            |count| up(&folder, &format!("--gates 2^4 --coordinators {count}")).start().unwrap();
        let earlier = start(first);
        until_it_is_up(&folder, &earlier).await;
        earlier.kill();
        let (later, settings) = (start(second), folder.path("up/tenant.env"));
        fs::remove_file(&settings).unwrap();
        until("it ends or serves", async || !later.is_running() || settings.exists()).await;
        assert!(later.last_words().contains("has the stores of"), "{}", later.last_words());
    }
}

#[tokio::test]
async fn an_interrupted_up_carries_on_and_keeps_its_secrets() {
    let folder = Folder::new();
    let up = up(&folder, "--gates 2^4 --coordinators 2").start().unwrap();
    until("the stores", async || folder.path("up/stores/garage.addresses").exists()).await;
    up.kill();
    let ports = fs::read_to_string(folder.path("up/stores/etcd.addresses")).unwrap();
    let is_free = |address| std::net::TcpListener::bind(address).is_ok();
    until("their end", async || ports.split(',').all(is_free)).await;
    up.restart().unwrap();
    until_it_is_up(&folder, &up).await;
    for secret in ["up", "up/stores", "up/stores/s3.secret", "up/stores/rpc.secret"] {
        assert_eq!(folder.path(secret).metadata().unwrap().mode() & 0o077, 0, "{secret}");
    }
}
