# A key of `--config` made a command refuse its own option

**Found by.** An independent test of the commands.

**How it showed.** With `witness = "w"` in the file, `submit --input` was refused as bad usage. The help says that the command line overrides the file.

**Cause.** The file's keys were appended to the command line, unless one of its words was the very same flag. So a key also beat another name of its option, such as `inspect --input`.

**Fix.** The command line is parsed first. A key is left out if that line names its option or excludes it, by the rule that [variables](variable-overrides-an-option.md) follow.

Two keys of one file that exclude each other are still refused. So is an option of `restore` that excludes the file's `rehearsal` or `cell`: dropping either in silence could replace what the file was meant to protect.

**Cost.** With `--config`, the command line is parsed once more.

**Test.** `an_option_overrides_the_keys_of_a_file_that_it_excludes`.
