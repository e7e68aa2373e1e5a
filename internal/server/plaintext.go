package server

import (
	"net"

	"github.com/ledgerlog/ledgerlog/internal/config"
)

// plaintext reports whether the client port admits callers with no certificate, and
// warns the operator if it does.
func (o *Options) plaintext(port net.Listener) bool {
	policy, listed, bound := o.Config.Clients.Plaintext, o.Config.Replicas[o.Slot].Client, port.Addr().String()
	allowed := allowsPlaintext(policy, listed, bound)
	if allowed {
		o.Logger.Warn("PLAIN TEXT IS ON: whoever reaches the client port, directly or through a proxy, is an admin without a certificate",
			"plaintext", policy, "address", bound)
	} else if policy == config.PlaintextLoopback {
		o.Logger.Info("plain text is off, because the client address is not a loopback address", "listed", listed, "bound", bound)
	}
	return allowed
}

// allowsPlaintext looks at the port's addresses, and not at where a client comes from,
// because a local proxy makes every client look local. A port that is bound to loopback,
// but is listed in the cluster's file under a public address, is behind such a proxy.
func allowsPlaintext(policy config.Plaintext, listed, bound string) bool {
	if policy == config.PlaintextLoopback {
		return config.Loopback(listed) && config.Loopback(bound)
	}
	return policy == config.PlaintextAnywhere
}
