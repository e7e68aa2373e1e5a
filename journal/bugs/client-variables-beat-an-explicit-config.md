# Exported variables beat a typed `--config`, so a transfer paid on another cluster

**Status: fixed.** Found by an independent check of the commands.

**How it showed.** With `LEDGERLOG_ADDRESS` and `LEDGERLOG_CERTS` set for one cluster, `transfer --config staging.toml` paid on that cluster and not on staging.

**Cause.** The file only filled fields that were empty, and a variable filled them as a flag does.

**Fix.** A typed `--config` is refused beside a variable that names an address which the file does not list. Ignoring the variable would have silently moved scripts that rely on it. `LEDGERLOG_CERTS` cannot lead to another cluster, since the file's replicas refuse foreign certificates.

**Test.** `cmd/ledgerlog/testdata/typed.txtar`.

**Cost.** A script that combines `--config` with other addresses must pass them as `--address`.
