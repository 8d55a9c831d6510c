//! How a term learns that etcd was restored from a snapshot, however recent that was.
//!
//! Each revision takes an entry of the Raft log. A snapshot keeps the revision, and its restore
//! begins a new log. So each term notes the log's index, and the next one checks that the log has
//! since grown by at least as much as the revision. See journal/bugs/lost-run-begins-again.md.

use super::wire::{MemberStatus, Op, Record};

/// A write that is sent after this `status` was read. Its own entry has a greater index.
pub(super) fn note(key: &str, status: &MemberStatus) -> Op {
    Op::put(key, status.raft_index.to_be_bytes().into())
}

/// `status` is of a member that has applied the `noted` write. A damaged note rules nothing out.
pub(super) fn has_restarted(noted: &Record, status: &MemberStatus) -> bool {
    let revisions = status.header.revision.abs_diff(noted.written_at);
    let index = noted.value.as_slice().try_into().map(u64::from_be_bytes);
    !index.is_ok_and(|index| index.saturating_add(revisions) <= status.raft_index)
}
