# Messages repeated keys and tokens

**Found by.** An independent test that played a rollup team. It left the quotes off `private-key` in a `--config` file, and the error printed the line.

**What else leaked.** We then tried every way in which a secret reaches the programs.

| mistake | who repeated it |
|---|---|
| A bad line in `--config`, or in the tokens of `up` | the TOML parser, which quotes the line |
| `north = "TOKEN"` for a list, or a secret that is a number in `--cell-stores` | serde: `invalid type: string "TOKEN"`. Those two readers left out the line, and we had taken them for safe. |
| A node's URL with no scheme, or a key in the wrong place on the command line | clap |
| A password in the URL of a market or a store | `--help`, which shows variables |
| A key in the path of a node's URL | a node that repeats the path in its refusal. We also suspected reqwest's errors and the log at `debug`, but could not make those show it. |
| A key given in place of its file | our own "there is no key at" |
| A plain key given as a keystore | serde |
| A token that ends in a newline, or a URL with a password | Python's `http.client` |
| A key with a digit too many, in the scripts that deploy | ethers |

**Options.**

| option | why not, or why |
|---|---|
| Mend each message | The relay and the market did, by replacing the whole URL, and a node's refusal got past that. Most of the text is not ours. |
| A type for secrets that prints nothing | It helps only until the value goes to a library. |
| Hide all that looks like a key | Digests, ids and transaction hashes look the same. We do that only in errors of usage. |
| **Check the text where it leaves, against what this process was given** | One place, `cli`'s `secrets.rs`, for errors, help and the log. An option is secret if its variable is hidden from `--help`. |

Files are read before anything is known of them, so all TOML that may hold a secret goes through one reader, which names the line and the column and no value.
The URLs of coordinators and stores are refused if they have a user or a password. Nothing used those, and a bucket's URL goes to every worker.

**Cost.** One search of each log line for each secret, of which a process has a few.

**What is left.** A secret of under 16 characters is not searched for, since a message may have any short word. No message is known to quote one. A password that is given in place of `--password-file` is repeated as a path.

A later test found that `identity` still repeated a key that was given in place of its file, since only options were searched. It now refuses that.
A token that is left astray on a command line is hidden only if it is hexadecimal, as those of `configure` and `token` are.

**Tests.** `cli/tests/secrets.rs`.
