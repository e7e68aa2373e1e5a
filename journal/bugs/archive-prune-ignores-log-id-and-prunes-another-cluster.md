# `archive prune` ignored `--log-id`, and deleted another cluster's history

**Status: fixed.** Found by an independent check of the archive.

**How it showed.** With `LEDGERLOG_ARCHIVE` left set, `archive prune -c test.toml --log-id B` pruned log A.

**Cause.** Any archive URL, also from the variable, made the command skip the cluster and with it the only check of `--log-id`. `archive verify` shared the code.

**Fix.** The variable is refused beside a typed `--config` or `--address`. With an archive URL, `--log-id` chooses the log, and the archive must hold it.

**Test.** `cmd/ledgerlog/testdata/typed.txtar`.

**Cost.** A script that combines `--config` with an archive URL must pass the URL as `--from`.
