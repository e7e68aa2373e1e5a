package blackbox

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// revocationDelay is how long a revoked certificate may go on working. The runbook says "within seconds".
const revocationDelay = 3 * time.Second

// leakedClients returns stock clients with a certificate that is about to be revoked.
// Each has made a call, so its connection is open and the certificate is known to have worked.
func (l *load) leakedClients(addresses []string, certs, name string) (leaked []stockAPI, _ error) {
	credentials, err := client.LoadTLS(certs, name)
	if err != nil {
		return nil, err
	}
	for slot, address := range addresses {
		leaked = append(leaked, stockAPIs(slot, address, credentials)...)
	}
	worked := false
	for _, via := range leaked {
		if l.readBalance(via, accountName(0)).Ending == Answered {
			worked = true
		}
	}
	if !worked {
		return nil, fmt.Errorf("the certificate %q did not work even before it was revoked", name)
	}
	return leaked, nil
}

// useRevoked keeps trying to write with a certificate that has just been revoked, also at replicas that have since been wiped.
func (l *load) useRevoked(ctx context.Context, c *caller, leaked []stockAPI) {
	for sleep(ctx, revocationDelay); ctx.Err() == nil; sleep(ctx, 20*time.Millisecond) {
		l.submit(pick(c, leaked), Call{Ops: []Op{c.newTransfer()}, Forbidden: RevocationHolds}, 200*time.Millisecond)
	}
}
