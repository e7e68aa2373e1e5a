package status

// A Fault is a way in which a replica is too slow, although it is alive. The progress monitor finds it.
type Fault string

// The faults.
const (
	NoFault       Fault = ""
	SlowDisk      Fault = "disk"
	SlowExecution Fault = "execution"
	SlowLinks     Fault = "links"   // as the primary, it could not carry what another replica can
	SlowGateway   Fault = "gateway" // its clients' writes are late on their way to the primary or back
)

// Faults lists every fault.
var Faults = [...]Fault{SlowDisk, SlowExecution, SlowLinks, SlowGateway}

// Explain says what the fault means for the replica that has it, and what to check.
func (f Fault) Explain() string {
	switch f {
	case SlowDisk:
		return "its disk is much slower than the others', so clients are sent to them"
	case SlowExecution:
		return "it executes much more slowly than the others, so clients are sent to them; check its processors and its disk"
	case SlowLinks:
		return "its links were too slow for a primary, so clients are sent to the others; check their speed and their MTU"
	case SlowGateway:
		return "its link to the primary is too slow, so it serves no clients; check that link's speed and its MTU"
	default:
	}
	return ""
}

// Progress is the state of a replica's progress monitor.
type Progress struct {
	Fault Fault `json:"fault,omitempty"`
	// Stalled says that writes have waited for two seconds, and no replica has answered any.
	Stalled bool `json:"stalled"`
	// AllRefused says that this replica has refused writes for lack of space for two seconds, while none has committed.
	AllRefused bool `json:"all_refused,omitempty"`
	ProgressCounters
}

// ProgressCounters count what a progress monitor has done since its process started.
type ProgressCounters struct {
	Trials       int64 `json:"trials"` // tests of this replica's links
	FailedTrials int64 `json:"failed_trials"`
	Handovers    int64 `json:"handovers"` // times that this replica, as the primary, gave way to a better one
}
