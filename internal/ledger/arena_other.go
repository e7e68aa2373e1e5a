//go:build !linux

package ledger

func adviseHuge([]byte) {}

func collapseEnds([]byte) {}
