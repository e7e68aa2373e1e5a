// Package status defines what a replica reports about itself, [Replica], and combines such
// reports into an [Overview] of the cluster. The replica fills these types in, and the command
// line, the status page and the metrics show them. Start with those two types.
package status

import "time"

// A Role is what a replica is doing in the protocol at the moment.
type Role string

// The roles. Only the first three vote.
const (
	Primary    Role = "primary"
	Follower   Role = "follower"
	Electing   Role = "electing"   // a voter that is not in contact with a primary
	Standby    Role = "standby"    // holds everything and serves clients, but counts toward no quorum
	Recovering Role = "recovering" // catching up, or waiting for its seat
	RollCall   Role = "roll-call"  // calling or answering a roll call
	Blank      Role = "blank"      // holds no log and knows of none
	Stuck      Role = "stuck"      // its event loop has stopped running
)

// Votes reports whether a replica in this role counts toward a quorum.
func (r Role) Votes() bool { return r == Primary || r == Follower || r == Electing }

// Seated reports whether a replica in this role has caught up and has a seat, as a member or as a standby.
func (r Role) Seated() bool { return r.Votes() || r == Standby }

// An Address is where clients reach one slot.
type Address struct {
	Slot   int    `json:"slot"`
	Client string `json:"client"`
}

// A Replica is one process's report about itself and its peers. Producing it needs no quorum.
type Replica struct {
	Cluster     string `json:"cluster"`
	LogID       string `json:"log_id"` // empty until it is known
	Slot        int    `json:"slot"`
	Site        string `json:"site"`
	Incarnation string `json:"incarnation"`
	Role        Role   `json:"role"`
	Ready       bool   `json:"ready"`    // serves clients
	Degraded    bool   `json:"degraded"` // it serves clients, but it is lagging, or its link or its disk is much slower than its peers'
	Lagging     bool   `json:"lagging"`  // it votes, but is too far behind to stand in quickly for another replica

	// ReadsLate says that it executes so far behind two other replicas that its reads may time out. It still takes writes.
	ReadsLate bool `json:"reads_late,omitempty"`

	// ExecutionTested says that it has lately had enough writes for slow execution to show.
	ExecutionTested bool `json:"execution_tested"`
	History         bool `json:"history"` // its disk has been seated since it was last blank

	View    uint64   `json:"view"`
	Primary int      `json:"primary"` // the primary's slot; -1 if it is in contact with none
	Roster  []string `json:"roster"`  // incarnation by slot; empty where vacant
	Quorum  int      `json:"quorum"`  // how many voters a commit needs
	Epoch   uint64   `json:"epoch"`   // how often the members or the standbys have changed
	// Members lists the members. While a change of members is not known to be committed, Outgoing
	// lists the members before it, and a quorum needs a majority of both.
	Members  []int `json:"members"`
	Outgoing []int `json:"outgoing,omitempty"`
	Build    Build `json:"build"`
	// ClusterVersion is the committed cluster version. LogVersion is higher while an upgrade is being committed.
	ClusterVersion uint32 `json:"cluster_version"`
	LogVersion     uint32 `json:"log_version"`
	ChangePending  bool   `json:"change_pending"` // a change of members or of the version has yet to commit
	// Announced lists the addresses that operators have added or changed, and Removed the slots that
	// they have removed. Clients follow the cluster by these two.
	Announced []Address `json:"announced,omitempty"`
	Removed   []int     `json:"removed,omitempty"`
	// Awaiting lists the slots without which a stalled cluster cannot go on.
	Awaiting []int `json:"awaiting,omitempty"`
	// Notice is whatever an operator should know or do, in plain words.
	Notice string `json:"notice,omitempty"`

	// These are indexes of log entries: the last one held, committed and executed. Each entry is
	// a batch of operations.
	Head    uint64 `json:"head"`
	Commit  uint64 `json:"commit"`
	Applied uint64 `json:"applied"`

	// These are positions of operations.
	Position uint64 `json:"position"` // the last one executed here
	Oldest   uint64 `json:"oldest"`   // the first one retained

	StateHash       string        `json:"state_hash"`
	Accounts        int64         `json:"accounts"`
	MaxAccounts     int64         `json:"max_accounts"`
	OpenHolds       int64         `json:"open_holds"`
	MaxHolds        int64         `json:"max_holds"`
	RetainedBytes   int64         `json:"retained_bytes"`   // the size of the retained segments
	CheckpointBytes int64         `json:"checkpoint_bytes"` // the newest checkpoint, with its segments
	RetainBytes     int64         `json:"retain_bytes"`     // the limit on the size of history; 0 if none
	RetainAge       time.Duration `json:"retain_age_ns"`    // the limit on the age of history; 0 if none
	RetainIDs       time.Duration `json:"retain_ids_ns"`    // the limit on the age of kept receipts; 0 if none
	Damaged         int           `json:"damaged"`          // files that await repair
	Diverged        bool          `json:"diverged"`         // its state was wrong or in doubt, and is being repaired
	Disputed        bool          `json:"disputed"`         // a peer's state differs, and it is not yet known whose is right

	// SettingsVersion is the version of the settings in force at this replica, including the
	// revocations.
	SettingsVersion uint64 `json:"settings_version"`

	BackgroundIO []BackgroundIO `json:"background_io"` // by class, in order of priority
	Scrub        Scrub          `json:"scrub"`

	Outlook Outlook  `json:"outlook"`
	Index   Index    `json:"index"`
	Lists   Lists    `json:"lists"`
	Archive *Archive `json:"archive,omitempty"` // nil if history is not archived

	Disk Disk `json:"disk"`
	// StateHeadroomBytes is the part of the disk's headroom that is for checkpoints of the accounts and the open holds.
	StateHeadroomBytes int64 `json:"state_headroom_bytes"`
	// NoSpace says that writes are refused, because too few voters have room on their disks.
	NoSpace bool `json:"no_space"`
	// NoSpaceForUndated says that new ids are refused unless they are UUIDv7, because too many voters' disks are crowded.
	NoSpaceForUndated bool `json:"no_space_for_undated"`

	Admission   Admission    `json:"admission"`
	Progress    Progress     `json:"progress"`
	ColdStart   ColdStart    `json:"cold_start"`
	Predecessor *Predecessor `json:"predecessor,omitempty"` // nil unless the log was salvaged
	// Forks are the cluster's other earlier logs: the predecessor's own, and those that a later restore has replaced.
	Forks []Predecessor `json:"forks,omitempty"`
	// UnfoundedBeside names the directories, beside a blank replica's own, that hold a ledger of this cluster which awaits `init`.
	UnfoundedBeside []string `json:"unfounded_beside,omitempty"`

	Credit   Credit   `json:"credit"`
	LogTime  LogTime  `json:"log_time"`
	Counters Counters `json:"counters"`
	Rebuild  Rebuild  `json:"rebuild"`
	Peers    []Peer   `json:"peers"` // by slot, itself included
	Links    []Link   `json:"links,omitempty"`
	Events   []Event  `json:"events"` // the latest, oldest first
}

// Counters are totals since the process started. They never decrease.
type Counters struct {
	LogBytes    int64 `json:"log_bytes"`    // bytes of entries appended
	Committed   int64 `json:"committed"`    // operations from this replica's clients that got a receipt
	Refused     int64 `json:"refused"`      // operations from this replica's clients that were refused
	Unknown     int64 `json:"unknown"`      // operations from this replica's clients whose outcome it could not learn
	Reads       int64 `json:"reads"`        // balances and look-ups answered
	ViewChanges int64 `json:"view_changes"` // times that it saw a new primary
	Divergences int64 `json:"divergences"`  // times that it began to repair its state

	UnreadableBlocks int64 `json:"unreadable_blocks"` // blocks that its disk has failed to read
	Repairs          int64 `json:"repairs"`           // repairs of corruption in any of its files; each one is logged

	Disk DiskCounters `json:"disk"`

	// RefusedForSpace is the part of Refused that was refused for lack of disk space.
	RefusedForSpace int64 `json:"refused_for_space"`
	// RefusedBy divides the rest of Refused by reason.
	RefusedBy Refusals `json:"refused_by"`

	// CommitLatency is how long the committed operations took, from their arrival
	// at this replica to their answer.
	CommitLatency Histogram `json:"commit_latency"`

	// These two are only for the replica's own metrics.
	ReadLatency Histogram `json:"-"` // of Reads, from their arrival at this replica to their answer
	Declined    [32]int64 `json:"-"` // the part of Committed that was not applied, by the number of the outcome
}

// A Peer is what this replica last heard from another.
type Peer struct {
	Slot      int           `json:"slot"`
	Site      string        `json:"site"`
	Reachable bool          `json:"reachable"`
	Role      Role          `json:"role,omitempty"`
	Position  uint64        `json:"position"`
	RoundTrip time.Duration `json:"round_trip_ns"`
	Lag       Lag           `json:"lag,omitzero"`       // as the primary measures it
	Disk      Disk          `json:"disk,omitzero"`      // as last heard, even if it is not reachable
	Rebuild   *Rebuild      `json:"rebuild,omitempty"`  // while it copies
	Build     Build         `json:"build,omitzero"`     // while it is reachable
	Diverged  bool          `json:"diverged,omitempty"` // see [Replica.Diverged]
	// CertificateExpired says that it can make no new connection, although those that it has stay open.
	CertificateExpired bool `json:"certificate_expired,omitempty"`
	// BadLinks lists the members that it does not hear, or with which its round trip is too long for an election,
	// and those that Unproven names.
	BadLinks []int    `json:"bad_links,omitempty"`
	Unproven Unproven `json:"unproven,omitzero"`
	// ClockSkew is how far its wall clock is ahead of the cluster time; nil if that is not known.
	ClockSkew *time.Duration `json:"clock_skew_ns,omitempty"`

	Standby       bool   `json:"standby,omitempty"` // it is no member, whatever it is doing
	Absent        bool   `json:"absent,omitempty"`  // the cluster has no replica in this slot
	PeerAddress   string `json:"peer_address,omitempty"`
	ClientAddress string `json:"client_address,omitempty"`
}

// An Event is a change of role, view or roster.
type Event struct {
	Time time.Time `json:"time"`
	Text string    `json:"text"`
}

// A Phase is a stage of a rebuild.
type Phase string

// The phases, in order. A replica that was away only briefly starts at Log.
const (
	Idle       Phase = "idle"
	Segments   Phase = "segments"
	Checkpoint Phase = "checkpoint"
	Log        Phase = "log"
	Repair     Phase = "repair" // replacing corrupt files; not part of a rebuild
)

// A Rebuild is the progress of the current copy, or the totals of the last.
type Rebuild struct {
	Phase            Phase         `json:"phase"`
	BytesDone        int64         `json:"bytes_done"`
	BytesLeft        int64         `json:"bytes_left"`
	BytesPerSecond   int64         `json:"bytes_per_second"`
	BytesByDonor     []int64       `json:"bytes_by_donor"` // by slot
	BytesFromArchive int64         `json:"bytes_from_archive"`
	TimeLeft         time.Duration `json:"time_left_ns"`
	MaxRate          int64         `json:"max_rate"`       // bytes a second; 0 if none
	FallingBehind    bool          `json:"falling_behind"` // the log grows faster than the copy advances
	MaxLogRate       int64         `json:"max_log_rate"`   // bytes a second to which writes must slow, since disks lack room for the copy; 0 if none
	AllowedRate      int64         `json:"allowed_rate"`   // bytes a second that rate control asks of all donors
	BackingOff       bool          `json:"backing_off"`    // the copy is slowing for commits, or for its own disk or index
	BytesServed      int64         `json:"bytes_served"`   // bytes sent as a donor, since the process started
	Repaired         int64         `json:"repaired"`       // files repaired from peers, since the process started

	// CommitsSlow says that this replica asks copies to slow down, because its commits have been taking longer than TolerableLatency.
	CommitsSlow      bool          `json:"commits_slow"`
	TolerableLatency time.Duration `json:"tolerable_latency_ns"`
}

// Active reports whether something is being copied.
func (r *Rebuild) Active() bool { return r.Phase != Idle && r.Phase != "" }
