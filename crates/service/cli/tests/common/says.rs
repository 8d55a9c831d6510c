//! What a command says to a person.

use std::process::Command;

impl crate::common::Folder {
    /// The command must exit with `status`, and say these things in this order.
    #[track_caller]
    pub fn says(&self, status: i32, args: &str, parts: &[&str]) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof"));
        let output = command.args(args.split(' ')).current_dir(&self.0).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(status), "{said}");
        let rest = parts.iter().try_fold(&said[..], |rest, part| Some(rest.split_once(part)?.1));
        assert!(rest.is_some(), "{parts:?} are not in {said}");
    }
}
