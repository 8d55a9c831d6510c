# Whoever read a backup could stop the service

**Found by.** An independent reading of [our own fix](observers-stop-counting.md), which put the key of tokens in the records.

**How it showed.** Thirty-two bytes of a backup's `records` gave the MAC of the service's tokens. With them, a tenant or a worker could show a mark that the stores lack, and raise the alarm.

**Options.**

| option | what it comes to |
|---|---|
| Sign tokens, and store only public keys | No store would hold a secret. But a disk that goes back to before a change of the receipt key could not check later tokens, so a rollback that we notice today would pass. |
| **Leave the key out of backups** | Chosen. A restore from a backup takes a new key anyway. |

No design has both. If old stores can check the tokens of a later leader with any key, whoever has those stores can play that leader.

**Fix.** `backup` writes zeros for the key, and corrects the head's sum. `restore` fills the key in from the metadata store, if that has it, so the backup still mends that store.

**Cost.** None. A raw copy of either store still has the key, and a single coordinator's backup has the `receipts.key` of its `--dir`, as it always had. Backups by 0ea461ea have the key too.

**Tests.** `no_bytes_of_a_backup_are_the_key_of_tokens`.
