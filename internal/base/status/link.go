package status

// A Link describes a connection on which a replica sends to a peer, by the kernel's figures.
type Link struct {
	Peer              int    `json:"peer"`
	Traffic           string `json:"traffic"`            // "protocol", or "bulk" for a rebuild's data
	Framing           int    `json:"framing"`            // the version that the handshake agreed on
	CongestionControl string `json:"congestion_control"` // that of its newest socket, by the kernel's name
	Sockets           int    `json:"sockets"`            // the TCP connections that it is striped over

	SentBytes   int64   `json:"sent_bytes"`   // since it was made, with the resent bytes
	ResentBytes int64   `json:"resent_bytes"` // since it was made
	Loss        float64 `json:"loss"`         // the fraction of bytes that were resent, in about the last ten seconds

	LimitedBy LinkLimit `json:"limited_by,omitempty"`
}

// A LinkLimit is what keeps a connection from using a path that has room, in spite of its stripes.
type LinkLimit string

// The limits.
const (
	NoLimit          LinkLimit = ""
	LimitedByLoss    LinkLimit = "loss"
	LimitedByBuffers LinkLimit = "buffers" // the sockets' send buffers are too small for the distance
)

// adviseOnLinks adds advice about each replica's first link that TCP limits.
func (o *Overview) adviseOnLinks() {
	for _, r := range o.Replicas {
		if r.Replica != nil && o.includes(r.Replica) {
			o.adviseOnLinksOf(r.Replica)
		}
	}
}

func (o *Overview) adviseOnLinksOf(r *Replica) {
	for _, link := range r.Links {
		switch link.LimitedBy {
		case LimitedByLoss:
			o.advise("Packet loss of %.2g%% limits what replica %d can send to replica %d: repair the link, and see that BBR is available on that host.",
				100*link.Loss, r.Slot, link.Peer)
			return
		case LimitedByBuffers:
			o.advise("Socket buffers limit what replica %d can send to replica %d: raise net.ipv4.tcp_wmem on that host.", r.Slot, link.Peer)
			return
		default:
		}
	}
}
