# Faults that operators of other systems have reported are fixed as whole kinds

**Status: current.**

## The problem

An independent check replayed other projects' bug reports, and stock tools, against 21020fdc. It also compared our assumptions with the documentation of Linux, Go and systemd.
[Blocked logs](logs-never-block.md) and [numbers in JSON](exact-numbers-in-json.md) have pages of their own. These are the rest.

| Fault | Fix | Rejected, or not checked |
|---|---|---|
| An intermediate authority expired unannounced, and the error blamed another cause. | The expiry is the earliest on the verified path, root included. An issuer's own error is reported. A replica's certificate is checked for both usages when it is loaded. | |
| A long chain locked out a client that resumes sessions. A ticket holds the chain twice, and a restarted replica asks for it again, which passed the 16 KiB allowed to a stranger. A test reproduced it with a chain of about 5 KB. | A chain over 4 KiB gets a ticket that resumes nothing. | Raising the limit would double what a stranger can make us hold. Such clients now always pay for a full handshake. |
| One header over 4 KiB ended its HTTP/2 connection. | The framer's limit is 16 KiB higher than ours, and we answer 431 in between. | No limit at all: a header block is not charged to a quota until it is whole. Strangers keep the tight limit. |
| A balancer cut a quiet `Tail`. | A ping every 10 s. | Empty pages, which old readers may not expect. So HTTP/1 has no keep-alive. |
| Three status codes differed from gRPC's. | They follow gRPC. A compressed request still carries `INVALID` as its reason. | |
| A byte-order mark or a curly quote in the cluster file was blamed on `ï` or `â`. | A byte-order mark is honoured, and any other character is named by its code point. | |
| A replica whose name resolves to 127.0.1.1 listened only there. | A warning that names the remedy. | Listening on every interface unasked. |
| `LedgerlogDiskWentBack` missed a disk that caught up between scrapes. | A timestamp that lasts as long as the process. | |
| `RequiresMountsFor` guards only a mount that systemd knows of. | `AssertPathIsMountPoint`. | Not run under systemd. |
| Free space was counted in `Bsize`, ZFS's ballast was sparse, and `EINTR` was fatal. | `Frsize`, a check of the allocated blocks, and a retry. | Not run on virtiofs, ZFS, FUSE or CIFS. ZFS gets a warning, and still no ballast. |
| The status page gave a donor the wrong site after a move, a warning named an empty site, and `salvage` kept old addresses silently. | Each names the right thing. | The page's fix has no test. |
| A rebuild said that 1.33 GiB of log were left, for 60 MiB: it multiplied entries by their recent mean size, and single transfers followed large batches. | A donor's reply gives the mean size of its later entries. The field is left out below 1 MiB, so small simulated runs keep their timing. | Bytes in the inventory, which would change every poll. Until the first reply, an entry is still guessed at 4 KiB. |
