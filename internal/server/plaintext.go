package server

import (
	"net"

	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

// plaintext reports whether the client port accepts callers without TLS, and warns the operator
// if it does.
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

// allowsPlaintext applies the policy to the port's own addresses. It does not look at a client's
// address, because a local proxy makes every client look local. If a port is bound to loopback
// but the cluster file lists it under a public address, it is behind such a proxy.
func allowsPlaintext(policy config.Plaintext, listed, bound string) bool {
	if policy == config.PlaintextLoopback {
		return config.Loopback(listed) && config.Loopback(bound)
	}
	return policy == config.PlaintextAnywhere
}
