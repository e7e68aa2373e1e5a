//go:build !linux

package node

import "github.com/ledgerlog/ledgerlog/internal/work"

func runIdle(job work.Job) (then func()) { return job() }
