//go:build !linux

package node

import "github.com/ledgerlog/ledgerlog/internal/base/work"

func runIdle(job work.Job) (then func()) { return job() }
