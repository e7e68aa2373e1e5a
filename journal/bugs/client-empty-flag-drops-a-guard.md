# An empty `--log-id`, `--config` or `--address` passed for an absent flag

**Status: fixed.**

**How it showed.** An independent check of the commands noticed it. With an unset variable in a script, `--log-id "$LOG"` checked nothing, and `--config "$FILE"` paid on whichever cluster the defaults led to.

**Cause.** The commands could not tell an empty value from none.

**Fix.** Any flag but `--memo` and `--reference` is refused if it is typed with an empty value.

**Test.** `empty-flags.txtar`, in `cmd/ledgerlog/testdata`.

**Cost.** A script must leave out a flag for which it has no value.
