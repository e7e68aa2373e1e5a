package load

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A Plan is a workload and the cluster to send it to.
type Plan struct {
	Workload Workload
	// Preloaded is how many of the script's operations the log holds already:
	// none, or at least those that open the accounts.
	Preloaded uint64

	// PeakRate is the most calls a second that [Run.Change] may ask for, if that is more than the
	// workload lists. The generator needs it because it creates all its pacers at the start.
	PeakRate float64

	// Routes gives, for each site that has clients, every replica's address as
	// reached from there, by slot.
	Routes       map[string][]string
	ReplicaSites []string // by slot
	// Fronts, if there are any, take the calls of the workload's connections. All else still goes to the replicas.
	Fronts []Front
	// LogID is off by default: see [client.Options.LogID].
	LogID string // if set, replicas of any other log are refused

	Certificates    string // a directory; empty for plain text
	CertificateName string // the default is "write"

	RecordingDir string // where to record; empty records nothing
}

// A Front is a process that relays clients' calls.
type Front struct{ Site, Address string }

// IdentityName names the i-th certificate of [Workload.Identities].
func IdentityName(i int) string { return fmt.Sprintf("bank-%d", i) }

func (p Plan) validate() error {
	if err := p.Workload.Validate(); err != nil {
		return err
	}
	if p.Preloaded > 0 && p.Preloaded < p.Workload.Accounts {
		return errors.New("a preload must open all the accounts")
	}
	if p.Certificates == "" && (len(p.Fronts) > 0 || p.Workload.Thin || p.Workload.Identities > 0) {
		return errors.New("fronts, thin clients and identities need TLS")
	}
	if len(p.ReplicaSites) == 0 {
		return errors.New("there are no replicas to send to")
	}
	for site := range p.weights() {
		if len(p.Routes[site]) != len(p.ReplicaSites) {
			return fmt.Errorf("clients in site %q have no route to the replicas; is it misspelt?", site)
		}
	}
	for _, n := range p.Workload.Neighbours {
		if p.Certificates == "" || len(p.Routes[n.Site]) != len(p.ReplicaSites) {
			return fmt.Errorf("neighbour %q needs TLS, and a site that has other clients", n.Certificate)
		}
	}
	return nil
}

func (p Plan) weights() map[string]float64 {
	if len(p.Workload.Sites) > 0 {
		return p.Workload.Sites
	}
	weights := map[string]float64{}
	for _, site := range p.ReplicaSites {
		weights[site]++
	}
	return weights
}

// siteOf returns the site of the i-th of n connections.
func (p Plan) siteOf(i, n int) string {
	weights := p.weights()
	sites := slices.Sorted(maps.Keys(weights))
	var total float64
	for _, site := range sites {
		total += weights[site]
	}
	point := total * (float64(i) + 0.5) / float64(n)
	for _, site := range sites {
		point -= weights[site]
		if point < 0 {
			return site
		}
	}
	return sites[len(sites)-1]
}

// addresses lists the replicas in the order that a site's i-th connection prefers. The site's own
// replicas come first, rotated by i so that connections spread over them.
func (p Plan) addresses(site string, i int) []string {
	var near, far []string
	for slot, address := range p.Routes[site] {
		if p.ReplicaSites[slot] == site {
			near = append(near, address)
		} else {
			far = append(far, address)
		}
	}
	rotate := func(list []string) []string {
		by := i % max(len(list), 1)
		return slices.Concat(list[by:], list[:by])
	}
	return append(rotate(near), rotate(far)...)
}

// entrances is [Plan.addresses] for a connection of the workload. If there are fronts, each connection has its own random
// order of them, with its site's first. So the clients of a front that fails spread over all the others.
func (p Plan) entrances(site string, i int) []string {
	if len(p.Fronts) == 0 {
		return p.addresses(site, i)
	}
	var near, far []string
	for _, j := range rand.New(rand.NewPCG(p.Workload.Seed, uint64(i))).Perm(len(p.Fronts)) { //nolint:gosec // no secret
		if f := p.Fronts[j]; f.Site == site {
			near = append(near, f.Address)
		} else {
			far = append(far, f.Address)
		}
	}
	return append(near, far...)[:min(len(p.Fronts), frontsPerConnection)]
}

// frontsPerConnection is how many fronts a connection knows. It uses the first two, unless they fail.
const frontsPerConnection = 4

// A dialer makes a plan's clients.
type dialer struct {
	plan       Plan
	tls        *tls.Config
	handshakes *handshakeLimiter
	identities *sync.Map // by certificate's name, the *tls.Config that has been loaded
}

func newDialer(plan Plan) (dialer, error) {
	if err := plan.validate(); err != nil {
		return dialer{}, err
	}
	return dialerOf(plan)
}

// dialerOf is like newDialer, but accepts a plan whose routes are not known yet.
func dialerOf(plan Plan) (dialer, error) {
	if plan.Certificates == "" {
		return dialer{plan, nil, new(handshakeLimiter), nil}, nil
	}
	credentials, err := client.LoadTLS(plan.Certificates, cmp.Or(plan.CertificateName, "write"))
	return dialer{plan, credentials, new(handshakeLimiter), new(sync.Map)}, err
}

func (d dialer) dial(addresses ...string) (*client.Client, error) {
	return client.New(client.Options{
		Addresses: addresses, InOrder: true, LogID: d.plan.LogID, TLS: d.tls, AllowPlaintext: d.tls == nil, Dial: d.handshakes.dial,
		KeepSpare:      d.plan.Workload.KeepSpare,
		FixedAddresses: len(addresses) == 1 || len(d.plan.Fronts) > 0, // the client is there to observe one replica, or has its fronts
	})
}

// dialNth makes the i-th of n clients that are spread over the sites.
func (d dialer) dialNth(i, n int) (c *client.Client, site string, err error) {
	site = d.plan.siteOf(i, n)
	c, err = d.dial(d.plan.addresses(site, i)...)
	return c, site, err
}

// dialCaller is like dialNth, but makes the kind of client that the workload asks for. The
// neighbours follow the n clients.
func (d dialer) dialCaller(i, n int) (c caller, label string, err error) {
	w := &d.plan.Workload
	if i >= n {
		return d.dialNeighbour(w.Neighbours[i-n], i-n)
	}
	site := d.plan.siteOf(i, n)
	if w.Identities > 0 {
		if d, err = d.as(IdentityName(i % w.Identities)); err != nil {
			return nil, site, err
		}
	}
	if c, err = d.dialKind(d.plan.entrances(site, i)); err != nil || w.Resend.Timeout.Duration == 0 {
		return c, site, err
	}
	return &resender{caller: c, Resend: w.Resend, idleSessions: int(w.Sessions) / n}, site, nil
}

func (d dialer) dialNeighbour(n Neighbour, i int) (c caller, label string, err error) {
	if d, err = d.as(n.Certificate); err == nil {
		c, err = d.dialKind(d.plan.entrances(n.Site, i))
	}
	return c, n.Certificate, err
}

// as returns a dialer that has another certificate.
func (d dialer) as(name string) (_ dialer, err error) {
	if known, ok := d.identities.Load(name); ok {
		d.tls = known.(*tls.Config)
	} else if d.tls, err = client.LoadTLS(d.plan.Certificates, name); err == nil {
		d.identities.Store(name, d.tls)
	}
	return d, err
}

func (d dialer) dialKind(addresses []string) (caller, error) {
	w := &d.plan.Workload
	if !w.StockGRPC {
		return d.dial(addresses...)
	}
	if w.KeepSpare {
		addresses = addresses[:min(len(addresses), 2)]
	}
	if w.Thin {
		return unaryClient{newThinChannel(addresses, w.KeepSpare, d.tls), w.KeepSpare}, nil
	}
	stock, err := newStockChannel(addresses, w.KeepSpare, d.tls)
	return unaryClient{stock, w.KeepSpare}, err
}

// An optionalRecorder is a recorder that does nothing if the plan records nothing.
type optionalRecorder struct{ *recording.Recorder }

func (p Plan) recorder(w recording.Witness) (optionalRecorder, error) {
	if p.RecordingDir == "" {
		return optionalRecorder{}, nil
	}
	recorder, err := recording.NewRecorder(p.RecordingDir, w)
	return optionalRecorder{recorder}, err
}

func (w optionalRecorder) call(c *recording.Call) {
	if w.Recorder != nil {
		w.Call(c)
	}
}

func (w optionalRecorder) page(p *recording.Page) {
	if w.Recorder != nil {
		w.Page(p)
	}
}

// close returns err, or else what went wrong with the recording.
func (w optionalRecorder) close(err error) error {
	if w.Recorder != nil {
		return cmp.Or(err, w.Close())
	}
	return err
}
