//go:build !linux

package main

// The fault lab needs Linux, for its timers and its view of processes.
type labVerbs struct{}
