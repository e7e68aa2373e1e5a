package flow

import "time"

// The scenario "hostile/starved-restarts" called for this window.
const (
	windowMinBytes = 16 << 10
	windowMaxBytes = 8 << 20
)

// An ExecutionWindow is a credit window, like TCP's congestion window. It limits the bytes
// that the primary has proposed and not yet executed to what it can execute in a few moments.
//
// [Admission] is only each gateway's estimate, but a batch that is admitted by mistake can still
// be refused. A proposed batch cannot: it must be executed before anything later, even if its
// client has left.
//
// Each executed byte earns a byte of credit, so the window doubles with each round trip, as in
// slow start. Credit decays only while execution is busy. So the window shrinks when execution
// slows down, but not when clients do.
type ExecutionWindow struct {
	span         time.Duration // the busy time that a full window stands for
	initialBytes int
	creditBytes  int
}

// NewExecutionWindow returns a window with some credit to start with, which decays like any other.
func NewExecutionWindow(t Tuning, initialBytes int) ExecutionWindow {
	return ExecutionWindow{span: t.ExecutionWindow, initialBytes: initialBytes, creditBytes: initialBytes}
}

// Limit returns how many bytes may be proposed and not yet executed.
func (w *ExecutionWindow) Limit() int { return min(windowMinBytes+w.creditBytes, windowMaxBytes) }

// Executed earns credit for an executed entry. Followers call it too, so that a new primary
// starts with a window that fits its speed.
func (w *ExecutionWindow) Executed(bytes int) {
	w.creditBytes = min(w.creditBytes+bytes, windowMaxBytes)
}

// Decay takes away credit in proportion to a time for which execution was busy.
func (w *ExecutionWindow) Decay(busy time.Duration) {
	w.creditBytes -= int(float64(w.creditBytes) * busy.Seconds() / w.span.Seconds())
}

// Shrink gives up all credit beyond the initial amount.
func (w *ExecutionWindow) Shrink() { w.creditBytes = min(w.creditBytes, w.initialBytes) }
