// Package config reads the one TOML file that describes a cluster. Every replica
// and every operator's tool can use the same copy.
//
// Only the cluster's name, its certificates and its replicas are required. A key that is left out
// takes the default of the package that uses it. Every error names its key and says how to
// correct it.
//
// Start with [Cluster]. validate.go and limits.go check the values.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// A Cluster is the contents of the configuration file.
type Cluster struct {
	Name string `toml:"cluster"`
	// Certs is the directory that `ledgerlog certs` wrote. Keep it off the data
	// disk. In a file, a relative path starts from the file's own directory.
	Certs    string    `toml:"certs"`
	Replicas []Replica `toml:"replica"` // by slot
	Fronts   []Front   `toml:"front,omitempty"`

	Clients  Clients  `toml:"clients,omitempty"`
	Log      Log      `toml:"log,omitempty"`
	Storage  Storage  `toml:"storage,omitempty"`
	Rebuild  Rebuild  `toml:"rebuild,omitempty"`
	Protocol Protocol `toml:"protocol,omitempty"`
	Network  Network  `toml:"network,omitempty"`
	Debug    Debug    `toml:"debug,omitempty"`
}

// A Replica says where one slot's process runs.
type Replica struct {
	Site   string `toml:"site,omitempty"` // names a group of replicas that are near each other and may fail together
	Peer   string `toml:"peer"`           // host:port for other replicas
	Client string `toml:"client"`         // host:port for clients and operators

	// Standby says that `init` makes this replica a standby. After that, only the log says which replicas are members.
	//
	// Gain: a standby takes the place of a lost member without waiting for a copy. In the lab, with at most 300
	// MB, five voted again 0.5 s after a wipe. A rebuild of 2 TB at 1 Gbit/s would take about five hours.
	// Off because a standby is one more machine with all the data. A silent standby can also hold up a cold start.
	// Turn it on if the cluster must not be one voter short for as long as a rebuild takes.
	// Journal: journal/standbys-and-joint-changes-of-members.md, and journal/old-machines.md for the cold start.
	Standby bool `toml:"standby,omitempty"`
	// Slot lets a file skip slots. [Parse] turns it into an index of Cluster.Replicas, and leaves it nil.
	Slot *int `toml:"slot,omitempty"`
	// Unlisted marks a slot that the file skips.
	Unlisted bool `toml:"-"`
}

// Clients configures the client port.
type Clients struct {
	// Plaintext lets clients connect without TLS. The default is "never".
	// Gain: a first trial, such as with curl, needs no certificate. Any gain in speed was not measured.
	// Off because every such client is an admin, and a local proxy makes every caller look local.
	// Turn it on only to try things out, and never behind a proxy. `ledgerlog dev` sets "loopback".
	// Journal: journal/plain-text-is-opt-in.md.
	Plaintext      Plaintext `toml:"plaintext,omitempty"`
	MaxConnections int       `toml:"max_connections,omitempty"`
	// Names are further host names or IP addresses for every replica's certificate, such as a load balancer's.
	Names []string `toml:"names,omitempty"`
	// QueueDelayTarget is how long writes may queue under overload, before more are refused.
	QueueDelayTarget Duration `toml:"queue_delay_target,omitempty"`
}

// Plaintext says when a client may connect without TLS. Such a client has no certificate, and
// gets the admin role.
type Plaintext string

// The values of clients.plaintext.
const (
	PlaintextLoopback Plaintext = "loopback" // only if the client address is loopback, both as listed and as bound
	PlaintextNever    Plaintext = "never"    // the default
	PlaintextAnywhere Plaintext = "anywhere"
)

// Log holds the settings that all replicas must agree on. They are read once, by `init`, which
// writes them into the log. `ledgerlog set` can change retention and the two limits later.
type Log struct {
	SegmentSize        Size `toml:"segment_size,omitempty"`
	CheckpointInterval Size `toml:"checkpoint_interval,omitempty"` // bytes of log between checkpoints
	ChunkSize          Size `toml:"chunk_size,omitempty"`          // the unit of copying and repair
	// RetainSize and RetainAge turn retention on: history expires when it passes either limit.
	// Gain: history stops growing, so it need not fill the disks, at which point writes are refused. The gain was
	// not measured as such; docs/sizing.md gives the disk and memory that history takes.
	// Off because expired history is gone for good, and a retry of an expired UUIDv7 may not learn its outcome.
	// Turn it on before the disks fill, with limits that outlast clients' retries. deploy/cluster.toml sets a
	// size.
	// Journal: journal/answers-for-expired-ids.md for retries, and journal/disk-headroom.md for full disks.
	RetainSize  SizeWithUnit `toml:"retain_size,omitempty"` // zero keeps everything
	RetainAge   Duration     `toml:"retain_age,omitempty"`  // zero keeps everything
	MaxAccounts int64        `toml:"max_accounts,omitempty"`
	MaxHolds    int64        `toml:"max_holds,omitempty"`
}

// Storage bounds one replica's use of memory and disk.
type Storage struct {
	Memory      Size `toml:"memory,omitempty"`       // for history that is not yet in a segment
	IndexMemory Size `toml:"index_memory,omitempty"` // for the id index
	WALFileSize Size `toml:"wal_file_size,omitempty"`

	ScrubPeriod Duration `toml:"scrub_period,omitempty"` // the time in which everything is read again to find corruption
	ScrubRate   Size     `toml:"scrub_rate,omitempty"`   // the least bytes a second of that reading
}

// Rebuild bounds the rate of copying, in bytes a second.
type Rebuild struct {
	// MaxRate limits what a replica fetches or serves. Zero is no limit.
	// Gain: a fixed bound on the bandwidth that a copy takes. The gain for clients was not measured.
	// Off because rate control already slows a copy that delays commits. A fixed limit can only make a rebuild
	// longer, and it overrides MinRate.
	// Turn it on if copies must stay within a set bandwidth. A limit that must always hold belongs here, because
	// that of `ledgerlog set rebuild-max-rate` ends at a restart, and can be suspended.
	// Journal: journal/bugs/ports-limit-on-rebuilds-cannot-be-lifted.md. No entry records the choice of default;
	// see docs/rebuild.md.
	MaxRate Size `toml:"max_rate,omitempty"`
	MinRate Size `toml:"min_rate,omitempty"`
	// Unthrottled turns off all rate control except MaxRate.
	// Gain: a slightly shorter rebuild: 38.7 s against 41.7 s for about 4.4 GB at 1 Gbit/s, in one run each.
	// Off because clients pay for it. In those runs, p99 in the primary's site rose from 8.7 to 14.9 ms, against
	// 9.7 to 10.2 ms with rate control. docs/performance.md has later figures.
	// Turn it on only if the end of a rebuild matters more than the clients' latency.
	// Journal: journal/delay-based-rebuild-rate-control.md.
	Unthrottled bool `toml:"unthrottled,omitempty"` // ignore the effect on commit latency
}

// Protocol holds the timeouts and windows of replication. They decide how soon a
// failure is noticed, and never whether a write is safe.
type Protocol struct {
	Heartbeat Duration `toml:"heartbeat,omitempty"` // the time between a primary's heartbeats
	Election  Duration `toml:"election,omitempty"`  // how long a primary may be silent before an election
	Stall     Duration `toml:"stall,omitempty"`     // how long one write may take before the disk counts as hung
	Vacate    Duration `toml:"vacate,omitempty"`    // how long a replica may be silent before it loses its seat
	Window    Size     `toml:"window,omitempty"`    // how much of the log is kept in memory
	Flight    Size     `toml:"flight,omitempty"`    // how much may be sent to one follower and not yet be on its disk

	// ColdStartWait is how long a restart waits for a silent member, before it goes on with the vouched disks of all
	// the others. Unlike the other keys, it does affect safety: two snapshots among those disks can lose writes, which
	// "forever" rules out. If it is set to a duration, `ledgerlog start --allow-old-disks` lets a bare quorum go on.
	//
	// Gain of the bare quorum: the cluster resumes with no operator although a whole site never returns. With a wait
	// of 5 s, a small lab run had a primary 5.9 s after three of five replicas were started.
	// Off because one snapshot of a whole machine can then lose acknowledged writes.
	// Turn it on if machines are never restored from snapshots, and an outage costs more than that risk. Read "A
	// cold start without every machine" in docs/guarantees.md first.
	// Journal: journal/four-disks-restart-by-themselves.md and journal/watermarks-and-the-short-call.md.
	ColdStartWait Wait `toml:"cold_start_wait,omitempty"`

	// MaxFollowerLag is how long the first follower beyond the quorum may need to catch up, before
	// the primary slows writes to that follower's pace. Zero means no bound, and nil the default.
	MaxFollowerLag *Duration `toml:"max_follower_lag,omitempty"`
}

// Network configures the connections between replicas.
type Network struct {
	// CongestionControl is the kernel's name for a TCP congestion control, or "system" for the
	// host's default.
	CongestionControl string `toml:"congestion_control,omitempty"`
}

// Debug holds the settings for diagnosis.
type Debug struct {
	// Pprof is a loopback host:port at which to serve Go's profiles. Port 0
	// picks a free one, which is logged.
	//
	// Gain: profiles of a running replica. Neither the gain nor the cost was measured.
	// Off because it opens one more port, which asks for no certificate.
	// Turn it on to find out where a replica spends processor time or memory.
	// No journal entry covers it; see docs/configuration.md.
	Pprof    string     `toml:"pprof,omitempty"`
	LogLevel slog.Level `toml:"log_level,omitempty"`
}

// Load reads and checks a file.
func Load(path string) (*Cluster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the cluster's description: %w", err)
	}
	c, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !filepath.IsAbs(c.Certs) {
		c.Certs = filepath.Join(filepath.Dir(path), c.Certs)
	}
	return c, nil
}

// Parse decodes and checks a file's text, which is UTF-8 unless a byte-order mark says otherwise.
func Parse(file []byte) (*Cluster, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	if err != nil {
		return nil, err
	}
	var raw map[string]any
	if err := toml.Unmarshal(text, &raw); err != nil {
		return nil, explain(err, text)
	}
	if err := errors.Join(checkCase("", raw), checkNumbers(raw)); err != nil {
		return nil, err
	}
	c := new(Cluster)
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(c); err != nil {
		return nil, explain(err, text)
	}
	if err := c.placeReplicas(); err != nil {
		return nil, err
	}
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return c, nil
}

// explain adds the line, the key and the remedy to a decoder's error.
func explain(err error, text []byte) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var all []error
		for _, e := range unknown.Errors {
			line, _ := e.Position()
			all = append(all, fmt.Errorf("line %d: unknown key %q; the keys here are %s",
				line, strings.Join(e.Key(), "."), strings.Join(keysBeside(e.Key()), ", ")))
		}
		return errors.Join(all...)
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		// The decoder would name only the first byte of a character that is not ASCII.
		line, column := bad.Position()
		row := bytes.Split(text, []byte("\n"))[line-1]
		if found, size := utf8.DecodeRune(row[min(column-1, len(row)):]); found == utf8.RuneError && size == 1 || found == 0 {
			return fmt.Errorf("line %d is not UTF-8: save the file as UTF-8", line)
		} else if size > 1 {
			return fmt.Errorf("line %d has the character %#U: retype the line with plain spaces, hyphens and straight quotes", line, found)
		}
		return fmt.Errorf("cannot read this:\n%s", bad.String())
	}
	return err
}

// Save writes c as a file that [Load] reads.
func (c *Cluster) Save(path string) error {
	file := *c
	file.Replicas = c.tables()
	text, err := toml.Marshal(file)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// Sites returns each slot's site.
func (c *Cluster) Sites() []string { return c.column(func(r Replica) string { return r.Site }) }

// ClientAddresses returns each listed replica's address for clients.
func (c *Cluster) ClientAddresses() []string {
	return slices.DeleteFunc(c.column(func(r Replica) string { return r.Client }), func(address string) bool { return address == "" })
}

// Hosts returns the names that each slot's certificate should bear.
func (c *Cluster) Hosts() []pki.Host {
	hosts := make([]pki.Host, len(c.Replicas))
	for slot, r := range c.Replicas {
		hosts[slot].Names = append([]string{r.Client, r.Peer}, c.Clients.Names...)
	}
	return hosts
}

// CheckSlot fails unless the cluster has such a slot.
func (c *Cluster) CheckSlot(slot vsr.Slot) error {
	switch listed := c.Membership().Slots(); {
	case listed.Has(slot):
	case listed.Len() == listed.End():
		return fmt.Errorf("there is no slot %d: the configuration lists slots 0 to %d", slot, listed.End()-1)
	default:
		return fmt.Errorf("there is no slot %d: the configuration lists slots %v", slot, listed)
	}
	return nil
}

func (c *Cluster) column(field func(Replica) string) []string {
	values := make([]string, len(c.Replicas))
	for slot, r := range c.Replicas {
		values[slot] = field(r)
	}
	return values
}
