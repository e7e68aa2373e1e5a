package api

import (
	"errors"
	"log/slog"
	"runtime/debug"
)

var errPanicked = errors.New("this read has met a bug in the server, whose log has the details: tell an operator")

// contain runs a caller's read on a goroutine that no HTTP server guards, and turns a panic into an error. A read changes
// nothing. And its caller would take it to each other replica next, so a panic that ended the process would end them all.
func contain(logger *slog.Logger, read func()) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			logger.Error("a read panicked", "panic", failure, "stack", string(debug.Stack()))
			err = errPanicked
		}
	}()
	read()
	return nil
}
